# A second restore returned the first one's history

**How it showed.** A drill was restored into a standby folder, and its `data/` deleted. After the real loss, the same command exited 0 and ended at the drill's epoch, without the jobs since. That cluster never archived, and its archive restored the drill's jobs.

**Found by.** A tester, on the running system.

**Cause.** The new archive's `origin` holds every node of one restore to what the first saw. Nothing told a later restore from a later node.

**Fix.** Each node writes `restored-NODE` when it is done. A node that meets its own mark is refused if the restored cluster has run, or the old archive has grown. An archive with no marks is refused if its cluster has run, which covers the drills of earlier releases.
Any node is refused once the old archive has grown by over an hour.

A drill that was interrupted before any node was done left no such mark, and a restore within the hour still ended where it would have. So the node that sets the origin now writes `restore-began` at once,
and is refused whenever the old archive has grown. Every second restore must run that node. Where that mark is missing, as after an earlier release's drill, any node is refused so.

**Tests.** `TestASecondRestoreIsNotHeldToTheFirst` and `TestARestoreSoonAfterAnInterruptedDrillHasAllTheHistory`.

**Cost.** The nodes of a drill against a running cluster must begin within an hour of the first. If the first is interrupted, the drill needs a new archive. A restore of a cluster that has stopped can always be repeated.

**Rejected.** Moving the origin while no node is done. Another machine may be halfway through its log, and replicas would then differ under one term and index.
