# Resumed nodes came by moves

**How it showed.** While a replica and the workers were down, a lane moved onto a resumed node and grew onto a spare, twice over. After a power cut, those that had been down and two old disks served without the acknowledged jobs.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth waited only until the return of the node that it added was known. A move does not wait, so that nothing holds up a repair.

**Fix.** Growth waits for the return of every node that the lane is to have.

**Since replaced.** A start now [hears the drained nodes themselves](a-lane-that-grew-onto-drained-nodes-forked.md), so growth needs no such condition, and its tests went with it.
