# A worker ran out of address space

**This bug is open.** It loses nothing, since the other copies go on.

**How it showed.** `TestJobsThatOutgrowTheWorkersAllFinishAndNoNodeDies` failed in one full run of the checks, at 3e946525. One worker died with "cannot allocate memory" at the test's cap of 1,365 MiB of address space. The other had held at most 779 MiB of its 1,024.

**Cause.** [The margin was already thin](../spilling.md#address-space). Between 300 and 550 MB are live, and each array of 100 MiB needs addresses in one piece, which Go never gives back. With three copies, each of three workers now goes through every job, not two thirds of them.
That also accounts for the test's spills of about 10 GB: its jobs keep 3,020 MiB, and each worker keeps a fifth of its 1,024 MiB in memory.

**What was tried.** None of these moved the highest peak reliably, so none was kept, and the test is unchanged. Up to six runs shared 28 cores, and no worker died in them.

| Variant | Runs | Peaks of the two surviving workers, MiB |
|---|---|---|
| As built | 3 | 1,027 to 1,259 |
| A soft limit of 576 MiB, not 768 | 3 | 982 to 1,191 |
| [Reading a returning part outside the heap](../experiments/recall-outside-the-heap.patch) | 4 | 915 to 1,302 |
| That, and a soft limit of 512 MiB | 3 | 982 to 1,290 |

**What was kept.** A returning part is decoded through a window of 2 MiB, so it needs no second block of its own size. On three or four shared cores, the two surviving workers peaked at 872 to 973 MiB in two runs, which were ended before the test's replays. One run before had 1,105 and 1,141. Peaks were sampled, and may read 30 MiB low. So few runs do not show that the bug is gone.

**Left to try.** Two profiles of the heap showed only the jobs' arrays and the buffer of a returning part, so nothing leaks. Large arrays could live outside the heap.

**Tests.** It shows only by chance, so no test is marked. `TestALargeStateIsNeverReadWhole` covers the window.
