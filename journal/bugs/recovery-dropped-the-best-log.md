# A recovery threw away the best log

**How it showed.** Two disks of three were lost, and the survivor started a few seconds after the empty nodes. The cluster went on empty, or from its archive.

**Found by.** A tester of the second release.

**Cause.** Two empty replicas were a majority, and the override counted only the last second of reports.

**Fix.** [One plan for the whole cluster](../recovery.md), which waits for a survivor. The override never goes below that plan, or below a log that it has seen.

**Tests.** `TestOverrideWaitsForTheBestLog`, `TestNoOrderOfStartingLetsEmptyNodesDecide`, `TestASurvivorIsWaitedForHoweverLateItStarts` and `TestARecoveryGoesOnFromTheBestLogsThatFit`.

**Cost.** A recovery waits 20 s for a silent node, and for good if it may be a survivor with the best log.

**What failed.** The plan first waited only where the empty nodes explained the loss. With a lost node and a survivor both silent, it went on without either.
