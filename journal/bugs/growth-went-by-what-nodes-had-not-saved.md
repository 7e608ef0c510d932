# Growth went by what nodes had not saved

**How it showed.** The disk under one replica and two of three workers hung, or refused writes. A lane grew to five onto a resumed node. After a power cut, that machine and two on old disks served without the acknowledged jobs.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth asked which topology a journal node had adopted, and whether a worker was up. A start goes by their disks.

**Fix.** Growth waits until each journal node has saved the return, and a node repeats any save of the topology that failed. [All workers but one](workers-that-failed-missed-a-growth.md) must have saved it too.

**Since replaced.** A start now [hears the drained nodes themselves](a-lane-that-grew-onto-drained-nodes-forked.md), so growth needs no such condition, and its tests went with it.
