# One job's replies filled every worker

**How it showed.** 128 parts replied with 20 MB each in one epoch, and workers of 1 GiB passed 1.5 GiB together.

**Found by.** An independent tester (a model).

**Cause.** A copy kept each reply in memory until its whole epoch was covered, and counted it nowhere.

**Fix.** Replies count in the worker's purse. Beyond it they wait on the disk, as crossings do, and travel when the gate asks for them.

**Test.** `TestRepliesBeyondThePurseWaitOnTheDiskAndReachEachLeader` in `internal/exec/worker/vouch`.

**Cost and limits.** A reply on the disk takes a round trip more.

**With a full disk** they still stayed in memory, and workers reached 1.5 GiB. Such a reply now stops the worker's parts from growing until it has passed, as a crossing does, or until the disk has room. Once it has passed it is let go.
A later leader is told that the copy lacks its epoch, so gateways read it from the logs, and agents hear of a loss. Workers then peaked at 670 MiB.
See `TestRepliesWithNoRoomAnywhereStopTheCellsUntilTheyPass` and `TestRepliesThatHadNoRoomGoToADiskThatIsFreed`.
