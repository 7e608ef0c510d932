# A slow bucket fell behind

**How it showed.** Beside a sound bucket that took 0.3 s for each request, a restore after 70 s lost 29 s of inputs, and at 0.5 s it lost 48. At 0.05 s it lost 2. Each figure is one run on a mock of S3, and the last release loses as much.
With 1,900 small files at 0.5 s, [the burst](a-burst-of-small-files-held-back-a-lane.md) was acknowledged before it was archived, and the restore lost 81 s.

**Found by.** An independent tester (a model).

**Cause.** The lag is not traced. By the code, a burst takes the archive for silent after 8 s without a whole file, and at that pace the first file needs longer.

**Fix.** None yet. A burst should count answered requests, and not files.

**Test.** None.
