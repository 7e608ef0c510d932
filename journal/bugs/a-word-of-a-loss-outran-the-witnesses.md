# A word of a loss outran the witnesses

**How it showed.** After a power cut, two of five replicas had old disks, and a third machine and the workers were still booting. The status advised `cluster lost`, which discarded 96 of 178 acknowledged messages.
With the workers up, the lane held back. But it said that the logs of all five ended early, and offered `--accept-loss`, though the silent one held everything. The last release has both.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A census that had an operator's word for every silent voter needed no worker. The message listed the voters, and not those that had been heard.

**Fix.** The lane [waits for half of the workers that were witnesses](../saved-before-serving.md#the-rule). If one has seen a commit that the heard logs lack, it names only those logs, asks for the silent node, and advises neither command.

**Tests.** `TestAWordOfALossAwaitsTheWitnesses`, `TestAWordOfALossAwaitsWitnessesThatComeAMomentLater`, `TestNoLossIsAdvisedThatTheWitnessesShowToCostEntries` and `TestAWordOfALossNeedsOnlyHalfOfTheWitnesses`.

**A flaw in the first fix.** It took the highest count of workers that any witness held, and a journal node's is as old as the leader's term. After five workers had been cut to two, `cluster lost` waited for a third, whom nobody could add.
An independent tester (a model) found that on real processes. The latest count now holds, and journal nodes are told when it falls: `TestAWordOfALossAwaitsNoWorkerThatWasRemoved`.

**Cost.** Workers must be started before `cluster lost` ends. No job could run without two.

**Limit.** [Witnesses know only what they have saved](../limits.md#a-false-word-of-a-loss).
