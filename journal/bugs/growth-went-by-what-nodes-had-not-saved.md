# Growth went by what nodes had not saved

**How it showed.** The disk under one replica and two of three workers hung, or refused writes. A lane grew to five onto a resumed node. After a power cut, that machine and two on old disks served without the acknowledged jobs. The last release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth asked which topology a journal node had adopted, and whether a worker was up. A start goes by their disks.

**Fix.** Growth waits until each journal node has saved the return, and a node repeats a save of that which failed. A worker counts as down while its witness cannot save, or does not answer.

**Tests.** `TestGrowthOntoAResumedNodeGoesByWhatDisksHold`, `TestAReturnCountsAsSavedOnceTheDiskHasTakenIt`, `TestAWitnessSaysThatItCouldNotSave`.

**Cost.** Such growth waits for a journal node whose disk has been failing since before the return. Repairs and moves do not wait.

**Still open.** Workers are judged before the growth, by reports that can be some seconds old. Two that fail about then can still miss it. A fork also needs a replica that missed the return, and so was removed, beside two old disks.
To close that, a leader must promote the newcomer only once all but one of the workers have saved it as a learner.
