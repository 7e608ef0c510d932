# A flipped constant outlived every new start of its copy

**How it showed.** Two workers disagreed, started their copies again in turn, and disagreed again for good. Nothing wrong took effect, but no job finished.

**Found by.** The simulator, flipping bits in the numbers that programs compute with.

**Cause.** A worker's copies share a cache of decoded programs. The bit had flipped in a constant there, and each new run took the same program from the cache.

**Fix.** A copy that starts again empties the cache.

**Tests.** `TestAStormOfFlippedBitsInOneWorkerChangesNothing`.
