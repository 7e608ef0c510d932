# `may-stop` counted nobody

**How it showed.** It let a worker stop while another of three was down, and a journal node whose lane had two replicas. Hashes, or inputs, then stopped.

**Found by.** A tester of the second release.

**Cause.** It checked that the others were well, and not that there were enough of them.

**Fix.** It waits until each of a worker's lanes has two others that run copies and are not slow, and until the other nodes' grids run.
Where waiting cannot help, it fails, unless given `--allow-stall`. `cluster restart` accepts that stall. An unknown journal node is an error.

**Test.** `TestANodeMayStopOnlyIfTheOthersCanDoWithoutIt`.

**Cost.** A script that upgrades a cluster with fewer than three workers or replicas needs the flag.
