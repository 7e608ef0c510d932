# A recovery that is repeated without an archive has the first one's number (open)

**How it showed.** A cluster without an archive accepted a loss from a stale disk, and a Python client started job 22. The operator then wiped the journal nodes, and accepted the loss again from a better disk, which had no part in the first recovery.
Both had `Reprise-Recovery: 1`. The client's `cancel()` cancelled another's job 22, and only then raised `data_loss`. That showed in two runs of two.

Workers and agents that ran on through the second recovery, though the steps say to stop them, did not start afresh. If the same node made both plans, they exited.
If a node with a lower number made the second, they refused every journal node, and logged that it should be started with an empty folder. Once they were restarted, the logs and a replay were right.

**Found by.** A tester of the fix for [a lost node that returns](a-lost-node-that-returns-first-misleads-workers.md), on the running system.

**Cause.** A plan takes its era from the disks that it surveys and from the archive, and none of those knew of the first recovery. The number rose with an archive, as [an earlier fix](a-repeated-recovery-stopped-empty-nodes.md) intends, and with a disk that had been through the first.

**What to do.** After such a recovery, open every client anew, and restart the workers and agents.

**Test.** `TestARecoveryThatIsRepeatedWithoutAnArchiveHasANumberOfItsOwn` is expected to fail.

**What is left.** No fix was attempted, since it was found just before the release. The workers' folders know the first recovery's era, but a plan is made before the node has links to them, and they may be down or empty.
A number with the plan's time in it, as a restore has, would need no witness. But the number is now the era, and one return to the archive leaves room for only 65,536 of those, so it needs a new field in the topology and in introductions.
