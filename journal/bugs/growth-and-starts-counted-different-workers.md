# Growth and starts counted different workers

**How it showed.** A cluster's two workers went down with a replica, which was removed. Three new workers started, and a lane grew onto once-drained nodes.
After a power cut, the removed replica, the first two workers and two old disks served without the acknowledged jobs. The last release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth went on, as two are not most of five. The start believed those two, as they are most of the two that they remembered.

**Fix.** No lane grows onto a once-drained node while any two witnesses among the workers would miss it, which is the fewest that a start believes. Recruited and drained ones count too.

**Test.** `TestGrowthOntoAResumedNodeGoesByWhatDisksHold`.

**Cost.** `cluster replicas` then waits until all but one are started or removed. Repairs and moves do not wait.

**Limit.** Workers that are removed while down, and boot again, [still mislead a start](../limits.md#a-growth-that-nobody-saw).
