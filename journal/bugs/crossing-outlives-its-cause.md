# A recovery could keep a crossing whose cause was lost

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** By reading. A lane loses only the end of its last epoch, and another has stamped a crossing that this end caused. The epoch did not balance, which was
recorded as a divergence, and the cell's next crossing to that lane passed for a repeat.

**Found by.** A reading of the recovery's plan.

**Cause.** No log shows which input caused a crossing, so the [plan](../recovery.md) trusted a last epoch if nothing else needed a cut.

**Fix.** The node with the sender's log runs those senders from their checkpoints to its end. A stamp that they do not send is cut, with all that follows it.

**Test.** `TestACrossingDoesNotOutliveItsCause`, `TestAStampOfTheLastEpochIsKeptIfItsSenderStillSendsIt`, `TestSendersAreRunAgainFromTheirCheckpoints`.

**Cost.** A recovery takes as long as those cells computed since their checkpoints, and a journal node holds one shard's senders for each lane in memory. If it lacks
their checkpoint, their stamps count as lost, unless a majority of their lane holds all that is known to be committed.

**Rejected.** Always cutting before such a stamp would discard what a sound lane saved afterwards, perhaps for hours, even where the survivor lacks nothing.
