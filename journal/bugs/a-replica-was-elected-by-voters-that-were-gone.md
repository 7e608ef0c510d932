# A replica was elected by voters that were gone

**Found by.** The simulator (seeds 940008244 and 940010394). Independent testers (models) traced it, and showed it on real processes.

**How it showed.** While a replica moved, one restart and two cut links gave the lane two leaders, which committed different entries at one index. The nodes that had the acknowledged jobs then stopped, and their error advised emptying their folders, which lost the jobs. A nearly full disk could stand in for the move. No disk had to be stale.

**Cause.** A starting replica copies entries from a peer that cannot lead. The copy carried no commit index, so the replica could be several changes of members behind its own log, and stood for election by the old voters. The third release copies from a full disk; the fourth also from learners and leavers.

**Fix.** Each change of members in a log shows that the one before it is committed. A replica without a leader takes that commit index from its log, and none stands before it has, or while a change is on its way to its disk. The error no longer advises emptying a folder, and the manual says how to keep either history.

**Cost.** A replica whose disk fails with a change of members unsaved can no longer stand until it is restarted.

**Tests.** `TestAVoterThatCopiesALogCountsByItsVoters`, `TestARemovedReplicaThatCopiesALogDoesNotStand`, and both seeds.
