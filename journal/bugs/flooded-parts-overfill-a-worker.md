# Flooded parts overfill a worker

No node should ever hold more than `node_memory_mib`.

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
It could always hold half as much again between two censuses. In semantics 3 it can hold three times its limit for good.

**Fix.** In semantics 4, calls and clients' messages get [only the memory that the program leaves free](../pricing-messages.md), so they take no part past its limit.
Waiting results can add half of the limit, as they always could.

**Test.** `TestAFloodedPartFitsTheSmallestWorker` checks that arithmetic on a real cell, since a worker's peak differs from run to run.

**Still open.** On real processes, with services that kept 210 MiB, two that were each sent 1,400 calls of 100 kB and then tiny ones peaked at 793 MiB.
But four in whose mailboxes such large calls waited peaked at 1,069 and 1,121, against 857 without the calls. The cause is not known; the callers' unsettled crossings are the first suspect.
