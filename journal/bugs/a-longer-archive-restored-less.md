# A longer archive restored less

**Found by.** An independent tester (a model), on real processes. In each case a lane [stalled](../stalled-lanes.md), the others were archived, and a restore lost the whole stall.

| The lane stalled | Cause | Fix | Test |
|---|---|---|---|
| Within 5 s after a checkpoint | The senders of the tail's crossings were run from the latest checkpoint, so what they had sent before it passed for orphans. | They run from before the oldest stamp in question. | `TestSendersAreRunAgainFromTheirCheckpoints` |
| And returned, and its backlog was being archived | The last verified epoch lay within the stall, and its hash came after it, among entries that had to be cut. All after that epoch was then dropped. | The restore fits the lanes again from the last epoch that they verify once they are cut. | `TestLanesThatFitOnlyWithoutTheLastHashAreVerifiedThroughAnEarlierEpoch` |
| Before `finalize`, or within 5 s after it | The archiver and the restore went by the rules of the unverified epochs, which were the old ones. | A committed switch governs all that is unverified. | `TestASwitchBesideAStallLetsTheOtherLanesBeRestored` |
| In a restored cluster, before it was archived again | The whole lineage was read as it began while any lane's segments were behind. | A lane also counts as archived again if it has a tail. If the tails then give less, the restore falls back to the beginning. | `TestARestoredClusterThatStallsBeforeItHasArchivedALaneAgainIsRestoredWhole` |

A restored lineage also passed for archived again before it had what its parent's tail held. Its origin now counts those entries too.

**What would not do.** Splitting the entry with the hashes helps only if nothing before it must be cut, and the stamps of later crossings come before it. Refusing `finalize` beside a stall leaves the stall that comes just after it.

A test of the second case on real nodes passed without the fix, as the hashes of a short stall end where the digests do. So that one is tested on made-up logs, and by hand.

**Cost.** The first node of such a restore writes the lanes out twice. A backlog is archived sooner, as a segment no longer waits a second for a silent node whose word it does not need.

**Left.** While a stall's backlog is being archived, a restore ends where the stall did. A restored lane that has no inherited segment, as before the cluster's first checkpoint, gives no verified epoch, so its lineage is still read as it began.
