# One full disk kept a dead node from being replaced

**How it showed.** Of three journal nodes, one was dead, or had under 64 MiB free, and one had under 256 MiB. The lanes refused inputs, and `reprise cluster replace` of the first
said for good that a lane "would have 1 working replicas of 3". Nothing was lost.

**Found by.** A tester of the fix for [full disks](replace-waited-on-full-disks.md), on the running system.

**Cause.** That fix counted full replicas as working only if they were half of the voters by themselves.

**Fix.** They count whenever the healthy voters are no majority, both for the planner of moves and for the lane's leader.

**Tests.** `TestAFullReplicaHelpsToReplaceADeadOne` and `TestALaneWithAFullDiskReplacesADeadReplica`. On real processes both nodes were then replaced, also with a power cut after each.

**Cost.** None.
