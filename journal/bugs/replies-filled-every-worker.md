# One job's replies filled every worker

**How it showed.** 128 parts replied with 20 MB each in one epoch, and workers of 1 GiB passed 1.5 GiB together.

**Found by.** An independent tester (a model).

**Cause.** A copy kept each reply in memory until its whole epoch was covered, and counted it nowhere.

**Fix.** Replies count in the worker's purse. Beyond it they wait on the disk, as crossings do, and travel when the gate asks for them.

**Test.** `TestRepliesBeyondThePurseWaitOnTheDiskAndReachEachLeader` in `internal/exec/worker/vouch`.

**Cost and limits.** A reply on the disk takes a round trip more. If the disk is full too, it stays in memory.
