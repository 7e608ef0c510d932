# A lane whose majority was full took no checkpoint, and so never compacted

**How it showed.** Two of lane 0's three nodes went under their reserve in an outage of the archive, and the data lanes went on writing.
Once the archive was mended and held everything, inputs were still refused. Lane 0's last checkpoint was from the moment that its disks
filled, so it kept every shared file of the log since then.

**Found by.** A tester of the fix for [a node that never compacted](full-disk-never-compacted.md), on the running system.

**Cause.** A log is compacted only behind a lasting checkpoint. A full lane refused a checkpoint's chunks, and a full node did not fetch an upload's packs.

**Fix.** Both may use a ration of the reserve: 16 MiB for lane 0, and as much shared out among the data lanes. A ration is renewed only when the
lane is compacted, so checkpoints cannot use up the reserve while the archive is down. A node with under a quarter of its reserve gives none.

**Tests.** `TestAFullLaneTakesARationOfCheckpointsForEachCompaction` and `TestUploadsGetARationOfTheReserve`.

**Cost and limits.** Full disks lose that much more room. The count is in memory, so a restart renews it, and each replica that leads has its own for chunks.

**Later.** A checkpoint that added more than the ration still needed an operator. The ration now [holds only while the archive is behind](../full-disks.md).
