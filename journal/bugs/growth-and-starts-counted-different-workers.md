# Growth and starts counted different workers

**How it showed.** A cluster's two workers went down with a replica, which was removed. Three new workers started, and a lane grew onto once-drained nodes.
After a power cut, the removed replica, the first two workers and two old disks served without the acknowledged jobs.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth went on, as two are not most of five. The start believed those two, as they are most of the two that they remembered.

**Fix.** No lane grows onto a once-drained node while any two witnesses among the workers would miss it, which is the fewest that a start believes. Recruited and drained ones count too.

**Since replaced.** A start now [hears the drained nodes themselves](a-lane-that-grew-onto-drained-nodes-forked.md), so growth needs no such condition, and its tests went with it.
