# A journal node whose disk hung held its callers

**How it showed.** The node said that it was not ready, but went on taking calls. Those that needed its disk never ended. By reading, so would another node's read of its history, since the read's heartbeats went on.

**Found by.** It was a stated limit of [an earlier fix](a-hung-disk-counted-as-healthy.md).

**Cause.** No context ends a call into a disk, and only `/readyz` used the node's verdict on its own.

**Fix.** A disk is *hung* once the node's small write has not returned for five rounds of a second, in which its log has not grown. Rounds are counted, so a paused process does not blame its disk. The node then:

- closes the connections of its clients' open calls, and refuses new calls as `unavailable`, except the cluster's status and `cluster lost`;
- sends no more heartbeats in reads of its history, so that a reader who gets no data passes on after 2 s.

A status no longer waits for the disk's free space: one question is out at a time, and the last answer stands in.

We did not refuse calls whenever a node is not ready. A full disk or a lane without a leader makes it so too, and reads and an operator's repairs must then work.
Other nodes' calls are not refused, as a disk that takes no writes may still give up its files and history to a successor.

**Tests.** `TestADiskIsHungOnlyWhileNoWriteReturns`, `TestAHungDiskHoldsUpNoStatus`, `TestANodeWhoseDiskHangsEndsItsCallsAndRefusesNewOnes`, `TestAReadLeavesAReplicaWhoseDiskHangs`.

**Cost and limits.** A sync of over 5 s sends a node's clients elsewhere, though their calls may not have needed it. A disk that still writes, and hangs only in some reads, is not noticed.
