# A dead lane filled the sound lanes' disks

**How it showed.** One data lane had no majority, while a client sent ten messages a second to another. The sound lanes' disks and the archive grew with the square of the time: 1.6 GB a node after eight minutes, with epochs of 1 ms. On small disks the sound lane refused inputs after 150 s, and one such cluster never took an input again.

**Found by.** An independent tester (a model).

**Cause.** A lane's ledger keeps a digest and a balance, 40 bytes, for each epoch that is not yet chained, and no epoch is chained while a lane is down. A segment ends every five seconds then. Each saved the whole ledger: once in its index on every replica, and twice in the archive.

**Fix.** From semantics 7, the ledger at a segment's end leaves both lists out (`Ledger.SaveBase`). Nothing ever needed them there:

- The index reads its ledger only for positions and checkpoints.
- The archive's ledger becomes the start of a log in two ways. A replica lets a segment go only once its last epoch is chained. A restore begins before a checkpoint that is no later than the last chained epoch. Either way, the chain never asks again about an epoch of that segment or before it.

It waits for `cluster finalize` since a summary gives the sizes of its index's sections, and replicas compare summaries with the archive's.

| Option | Why not |
|---|---|
| Save only each segment's own digests, and join them when they are read | Our first plan. A ledger would then rest on every segment of the stall, which the horizon may delete, and all that to rebuild lists that nobody reads. |
| End segments less often as a stall goes on | A disaster would lose more than ten seconds. |

**Test.** `TestASegmentDoesNotGrowWithTheLengthOfAStall`. Without the fix, the ledger grows from 40 to 380 KB over 17 segments. It also checks that a log which begins at such a ledger soon equals a whole one.

**What is left.** The live ledger still grows by 40 bytes an epoch, in memory, and indexes may still use a disk's reserve.
