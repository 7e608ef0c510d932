# A dead lane filled the sound lanes' disks

**How it showed.** One data lane had no majority, while a client sent ten messages a second to another. The sound lanes' disks and the archive grew with the square of the time: 1.6 GB a node after eight minutes, with epochs of 1 ms. On small disks the sound lane refused inputs after 150 s, and one such cluster never took an input again.

**Found by.** An independent tester (a model).

**Cause.** A lane's ledger keeps a digest and a balance, 40 bytes, for each epoch that is not yet chained, and no epoch is chained while a lane is down. A segment ends every five seconds then. Each saved the whole ledger: once in its index on every replica, and twice in the archive.

**Fix.** From semantics 7, the ledger at a segment's end is lean:

- The index reads its ledger only for positions and checkpoints, so it has neither digests nor balances.
- The archive's has both only until they number over 1,024, and says which balances it lacks. It becomes the start of a log in two ways. A replica that lets the segment go [works both out from its own log](a-recovery-asked-for-digests-that-were-gone.md). A restore begins before a checkpoint that is no later than the last chained epoch, and so never asks for the digests. It adds the balances up again from the stall's archived entries.

**Our first fix dropped the archive's balances too, and was wrong.** We had searched for readers of the digests, and taken the balances for their twins. An independent tester (a model) found a second reader: a recovery or restore sums them to tell whether another lane's log lacks stamps. Without them it could give up a stall that fits, or accept logs that do not. We put them back, which left a tenth of the growth, until a restore could work them out.

It waits for `cluster finalize` since a summary gives the sizes of its index's sections, and replicas compare summaries with the archive's.

| Option | Why not |
|---|---|
| Save only each segment's own digests and balances, and join them when they are read | The entries have the balances already, and nobody reads the digests. |
| Have a restore always begin before the stall | Its log and its checkpoints would reach back for hours, and the horizon may have deleted them. |
| End segments less often as a stall goes on | A disaster would lose more than ten seconds. |

**Test.** `TestASegmentDoesNotGrowWithTheLengthOfAStall`. Without the fix, the ledger grows by 20 KB with each segment. `TestNorDoesAnArchivedOneWhoseLaneSendsCrossings`, and `TestALogThatBeginsWithinAStallHasWhatARecoveryAndTheChainNeed`.

**Cost.** A restore that begins within a stall reads that stall's entries once more. If some are lost or expired, it takes the epochs before its start as balanced, as their hashes say.

**What is left** is in [long outages](../long-outages.md#what-still-grows).
