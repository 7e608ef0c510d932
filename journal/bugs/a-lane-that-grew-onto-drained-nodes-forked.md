# A lane that grew onto drained nodes forked

**How it showed.** Lanes grew to five onto nodes that had once been drained, while one machine was down. After a power cut, that machine and two on old disks served without the acknowledged jobs, and the sound nodes stopped.
Either an operator had made the drain, or the machine had been removed and booted again. The last release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A start believed its own disk that a node was drained, and did not ask it whether the lane had grown. Growth waited until all knew of the node's return, but only after a drain for silence, and a removed node never learns.

**Fix.** No replica's disk is believed about a drain. A drained node must answer like any other spare, unless most of the workers that are witnesses answer from folders that are not empty. If no voter is silent, that takes one more, so that one may be rolled back.
Leaders tell witnesses how many of them run. No lane grows onto a node that was ever drained while [two of them](workers-that-failed-missed-a-growth.md), or any journal node, have not saved its return.

**Tests.** `TestALaneThatGrewOntoDrainedNodesIsNotForked` plays it in the replicas' simulator for three growths and every choice of workers. See also `TestALaneGrowsOntoANodeThatAnOperatorResumedOnlyIfThatIsHeard` and `TestDeadDrainedNodesHoldUpNoStartBesideMostWorkers`.

**Cost.** If a power cut also takes or empties workers, two dead drained nodes that were never removed need `cluster lost`. For an even lane that loses a replica then, one is enough.

**Limit.** [Workers that have all missed the growth](../limits.md#a-growth-that-nobody-saw) cannot tell of it.
