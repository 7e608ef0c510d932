# A dead lane stopped calls between the jobs of a sound lane

**How it showed.** A caller and its service, both in lane 1, stopped 21 s after lane 2 lost its majority, and stayed so until it returned. Lane 2 held no job.

**Found by.** An independent tester (a model).

**Cause.** An epoch settles only when every lane says so. A copy kept each crossing until then, for checkpoints and as a second voice before a new leader. At 64 MiB, their senders had to wait.

**Fix.** From semantics 7, once an epoch has waited 3 s to settle, copies and gates forget a crossing when it is stamped. [Long outages](../long-outages.md) has the design.

Reading for the same mistake found two more, which would have stopped new jobs. The grid's host held all decisions in memory, and refused jobs at 128 MiB. And a start counted against a journal node's memory until its epoch was chained.

**Test.** `TestCrossingsThatTheirOwnLaneHasStampedHoldNobodyBack`, `TestACopyThatForgetsAStallsCrossingsKeepsLittleAndStillAgrees`, `TestACopyThatStartsAgainInAnOutageNeedsNoSecondVoiceForWhatIsStamped`, `TestTheDecisionsOfAStallWaitOnTheDiskForTheLaneThatReturns`, `TestStartsThatSoundLanesHaveRunDoNotCountWhileAnotherIsDown` and `TestALongOutageCostsLittleMemoryAndDisk`.

**Cost.** A shard that has sent over 8 MiB in a stall stores no checkpoint until that has settled. A copy of it that starts again runs all of the stall.
