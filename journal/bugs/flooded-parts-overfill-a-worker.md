# Flooded parts overfill a worker

**Open.** No node should ever hold more than `node_memory_mib`.

**How it showed.** Three workers had 1,024 MiB each. Each service had the default limit of 256 MiB, which is the largest allowed there, and kept 240 MiB.
These are the highest `VmHWM` of any worker, in MiB, one figure for each run of 40 to 80 s. No kernel limit was set, and no worker died.

| Services | Each is sent | b1e34e4f | With [mail apart](a-callers-flood-ended-a-service.md) |
|---|---|---|---|
| 4 | Nothing | 859 | 827 |
| 1 | 1.3 million tiny calls that wait | | 878 |
| 1 | 2 million that it takes and does not answer, and 0.7 million that wait | | 1,016 |
| 4, making no garbage after their start | 1,100 calls of 100 kB that wait | 1,118 and 1,063 | 1,118 |
| 4 | 1,400 such calls | 1,044; the services ended | 1,206 and 1,022 |
| 4 | 1.2 million unanswered, 1 million waiting, and 300 of 100 kB | 797; the services ended | 1,094 |
| 2 | 2 million unanswered, 0.7 million waiting, and 700 of 100 kB | 788; the services ended | 1,367 and 1,247 |

**Found by.** A tester of the fix for a caller's flood, on the running system.

**Cause.** From the code; no heap profile was taken. The worker does count mail and open calls, and sends such cells to the disk. But one cell at a time must fit beside the others' share,
and while it is loaded it is in memory as bytes and as values. A limit of a quarter of the worker allows for that only if a cell holds little more than its limit.
It could always hold half as much again between two censuses. Now it can hold three times its limit for good.

**What to do.** Keep the `memory_mib` of a service that may be flooded under a twelfth of `node_memory_mib`, so that three times that is a quarter. In one run, four services of 85 MiB with the last flood scaled to them took a worker to 970 MiB.

**Why it is not fixed.** It was found minutes before the release, and no fix was tried.

- Admitting only a twelfth would refuse the default limit on workers under 3 GiB, as in a local cluster.
- Refusing calls while the last census was over the limit would meet only jobs that used to end. But a service that then allocates nothing has no further census, and would refuse for good. It also leaves the older hole.
- Loading a cell from its file in pieces would need no new rule, but is not small.

**Test.** `TestAFloodedPartFitsTheSmallestWorker` is marked. It checks that arithmetic on a real cell, since a worker's peak differs from run to run.

**Why the wider room stays.** Without it, an ordinary burst of calls ends another researcher's service, and a worker can still be overfilled.
