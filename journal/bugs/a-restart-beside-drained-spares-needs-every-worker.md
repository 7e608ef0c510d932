# A restart beside drained spares needs every worker

**This is open.**

**How it shows.** Three replicas restart with intact disks beside two stopped, drained spares. If one of three workers stays down or has an empty folder, no lane gets a leader.
Four replicas beside one such spare also wait, if a power cut takes one of them and two of four workers. The status then advises `cluster lost` for the voter, though the spare is enough. No release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Since [a lane forked](a-lane-that-grew-onto-drained-nodes-forked.md), `workersRuleOutGrowth` does without drained nodes only on the word of most workers, and of one more if no voter is silent. Of three, that is all.

**Way out.** Start the worker or the spares, or run `cluster lost` for the spares. Removing spares that stay stopped prevents it.

**Sketch of a fix, untried.** Growth now [waits while any two workers would miss it](growth-and-starts-counted-different-workers.md). If promotion also waited until all but one had saved the learner, any two could answer in place of most, which ends the even lane's wait.
Of two that answer, one may be rolled back and the other have missed the growth. So for three replicas, promotion must wait for every such worker. That moves the wait from a power cut to a command, where an operator is present.

**Test.** `TestDeadDrainedNodesHoldUpNoStartThatLacksOneWorker`, marked as expected to fail.
