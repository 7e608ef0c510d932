# A slow worker was never replaced

**How it showed.** One worker of five had a link of 1.1 MB/s. The cluster's hashes fell 2,500 epochs behind, and a job with healthy copies
answered nobody for 42 s. Killing that worker cost nothing. Workers that were cut off from only their data lane did the same.

**Found by.** A tester of the second release.

**Cause.** Placement knew only silence, and the roster only a worker's link to the control lane. Every hash waits for two copies of every shard.

**Fix.** Copies are [judged by their progress](../judging-progress.md), and a lane says which of its workers are of use.

**What failed at first.** With all of a lane's workers on slow links, hashes waited up to 13 s, and stalled again when a new leader adopted copies that the slow
workers had not heard were dismissed. Workers that caught up together were all found slow. The linked page has the remedies.

**Tests.** `TestAHamperedWorkerCostsLittleMoreThanADeadOne`, `TestALaneWhoseWorkersAllFailItGetsOthers`, and `placement/laggards_test.go`.
One simulator seed in 41 hampers a worker for good.

**Cost.** A wrong verdict moves some copies, and leaves a worker without new ones for 30 s or more. New fields in messages between nodes.
