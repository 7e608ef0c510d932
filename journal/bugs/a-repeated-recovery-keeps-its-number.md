# A recovery that was repeated without an archive had the first one's number

**How it showed.** A cluster without an archive accepted a loss from a stale disk, and a Python client started job 22. The operator then wiped the journal nodes, and accepted the loss again from a better disk, which had no part in the first recovery.
Both had `Reprise-Recovery: 1`. The client's `cancel()` cancelled another's job 22, and only then raised `data_loss`. That showed in two runs of two.

Workers and agents that ran on through the second recovery, though the steps say to stop them, did not start afresh. If the same node made both plans, they exited.
If a node with a lower number made the second, they refused every journal node.

**Found by.** A tester of the fix for [a lost node that returns](a-lost-node-that-returns-first-misleads-workers.md), on the running system.

**Cause.** The number was the plan's era. A plan takes that from the disks that it surveys and from the archive, and none of those knew of the first recovery. The two topologies could have one version too.

**A first fix, and how it failed.** The third release took the number from the planner's clock, and let the higher number win. If the second planner's clock read earlier, the second recovery passed for the first.
Workers that ran on then gave a job a wrong result, and a returning journal node of the first stopped the sound ones. Each recovery also added at least 10 s to the number, so quick repeats outran a sound clock.

**Fix.** Each recovery draws a [lineage](../lineages.md), which is compared only for equality. A worker of any other lineage is not heard until it has started afresh, and a journal node of another stops nobody.

**Tests.** `TestWorkersThatRunOnFollowARecoveryThatIsRepeatedOnAnEarlierClock` and `TestANodeOfARecoveryThatWasGivenUpSpoilsNothing` run on real nodes.
`TestANodeWithoutAJournalFollowsMostJournalNodes` and `TestARequestOfAnyOtherLineageIsRefused` try both orders.
