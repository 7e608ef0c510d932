# A restart beside drained spares needs every worker

**This is open, as [any fix lets a lane fork](../limits.md#drained-nodes-that-are-down).**

**How it shows.** Three replicas restart with intact disks beside two stopped, drained spares. If one of three workers stays down or has an empty folder, no lane gets a leader.
Four replicas beside one such spare also wait, if a power cut takes one of them and two of four workers. The status then advises `cluster lost` for the voter, though the spare is enough. No release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Since [a lane forked](a-lane-that-grew-onto-drained-nodes-forked.md), `workersRuleOutGrowth` does without drained nodes only on the word of most workers, and of one more if no voter is silent. Of three, that is all.

**Way out.** Start the worker or the spares, or run `cluster lost` for the spares. Removing spares that stay stopped prevents it.

**What was considered.** Growth could wait for every worker, so that two could answer at a start. But a dead worker is then removed, and answers all the same if it boots again. `reprise cluster` warns of such spares instead.

**Test.** `TestDeadDrainedNodesHoldUpNoStartThatLacksOneWorker`, marked as expected to fail.
