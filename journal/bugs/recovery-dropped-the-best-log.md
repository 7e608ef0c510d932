# A recovery threw away the best log

**How it showed.** Two disks of three were lost, and the survivor started a few seconds after the empty nodes. The cluster went on empty, or from its archive.

**Cause.** Two empty replicas were a majority, and the override counted only the last second of reports.

**Fix.** [One plan for the whole cluster](../recovery.md), which waits for a survivor. The override never goes below that plan, or below a log that it has seen.

**Tests.** `TestOverrideWaitsForTheBestLog`, `TestNoOrderOfStartingLetsEmptyNodesDecide` and `TestARecoveryGoesOnFromTheBestLogsThatFit`.

**Cost.** A recovery waits 20 s for a silent node, and for good if a lane has no other log.
