# A recovery that is repeated without the archive ended the archive

**How it showed.** A recovery gave up some of what the archive held, so the archive forked. The operator then accepted the loss again without the archive, from a disk that had no part in the first, and with empty folders for the workers and agents.
Once the archive was back, no lane was archived: "holds another cluster's journal". The archive still held the history of the first recovery, and a restore returned that. Jobs ran on, and their answers were right.

**Found by.** The author of the fix for [a repeated recovery's number](a-repeated-recovery-keeps-its-number.md), by reading. A tester of that fix showed it on the running system, also without the fix.

**Cause.** Only a later era than that of the last fork may fork an archive. Nothing that took part in the second recovery knew the first one's era. If the workers kept their folders, the era rose, and the archive went on.

**Fix.** Each recovery draws a [lineage](../lineages.md), which writes only under its own prefix. It inherits what its logs have let go, so it needs neither the archive nor word of any other recovery.

**Test.** `TestTheArchiveGoesOnAfterARecoveryThatIsRepeatedWithoutIt` runs four recoveries on real nodes, and then replays a job of each surviving lineage from the archive.

**What was tried first.** [A patch](../experiments/forks-by-recovery.patch) has each fork record its recovery's number, and orders forks by that before the era. A return to the archive that a later recovery knew nothing of
no longer voids that one's logs, or says where a restore begins. On real processes it mended the tester's two cases, in which the first recovery forked the archive or returned to it. That held through refilled nodes, a third recovery and a restore.
The archive's and the restore's own tests passed.

**How it failed.** The number comes from a clock, so the patch moves the bug to cases that work today.

- With the first planner built to add an hour, and the workers' folders kept, archiving ended and a restore returned the first history. Without the patch the same steps passed, since the era rose. Each was run once.
- The test above still failed, three times of three, with sound clocks. Each recovery adds at least 10 s to the number, so several in quick succession put it ahead of the clock. With a pause of 30 s before the last, it passed.

It also adds a field to a stored format, so it was dropped. To let either the higher number or the higher era fork was not tried: by reading, each of two histories could then displace the other.
