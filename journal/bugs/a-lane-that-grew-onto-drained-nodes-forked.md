# A lane that grew onto drained nodes forked

**How it showed.** Lanes grew to five onto nodes that had once been drained, while one machine was down. After a power cut, that machine and two on old disks served without the acknowledged jobs, and the sound nodes stopped.
Either an operator had made the drain, or the machine had been removed and booted again. The last release has this if the workers missed the growth too.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A start believed its own disk that a node was drained, and did not ask it whether the lane had grown. Growth waited until all knew of the node's return, but only after a drain for silence, and a removed node never learns.

**First fix.** A drained node had to answer like any other spare, unless most workers answered for it, and no lane grew onto it until they had saved its return. That took [four](workers-that-failed-missed-a-growth.md) [more](growth-went-by-what-nodes-had-not-saved.md)
[fixes](growth-and-starts-counted-different-workers.md) [in turn](resumed-nodes-came-by-moves.md), and made a restart beside two stopped spares need every worker. Workers that were removed while down still misled a start, and so did files that named just one newcomer, since a start did without any one node.

**Fix.** When half of a lane starts together, it [hears every journal node that its files name](../saved-before-serving.md#the-rule), unless that is removed or lost.

**Tests.** `TestAGrowthThatEveryWorkerMissedDoesNotForkALane`, `TestALaneThatGrewOntoDrainedNodesIsNotForked` and `TestAfterAPowerCutDeadSparesMustBeNamed`.

**Cost.** A dead spare needs `remove` before a power cut, or `cluster lost` after it.

**Limit.** [A growth that no reachable file names](../limits.md#a-growth-that-nobody-saw) still forks a lane.
