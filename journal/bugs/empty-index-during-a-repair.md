# Checking an index file during its repair could panic

**How it showed.** `TestDamageAnywhereInAStoppedIndexIsRepaired` panicked in one full run of the checks, with a slice out of range.

**Found by.** A full run of the checks.

**Cause.** A repair opens a closed segment again, so its summary names no sections, and for a moment its file is empty. Every section then passed, and the first row was read from nothing. A node's archiver makes the same call.

**Fix.** A file that is shorter than its first row is not intact.

**Test.** `TestAnIndexThatIsBeingWrittenAgainIsNotIntact`.
