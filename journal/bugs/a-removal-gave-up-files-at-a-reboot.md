# A removal gave up files at a reboot

**How it showed.** All three holders of some files were being removed, and rebooted before they had handed them over. `cluster remove` ended at once, and the nodes said that their folders could be deleted. Those held the only copies.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A dead node must be removable, so a drain waited for files only while the node answered. And all of a lane's replicas could leave before any file had followed.

**Fix.** No sound replica leaves a lane while one that stays lacks files, so the holders change one at a time. And once a command has seen the node running with files, it waits until it has seen them handed over.

**Tests.** `TestOnlyADeadReplicaLeavesWhileOneThatStaysLacksFiles`, `TestADrainWaitsForANodeThatFallsSilentWithFiles`.

**Cost.** Several moves of one lane copy its files in turn. If the node dies for good meanwhile, `drain`, `remove` or `replace` must be run again, and says so.

**Limit.** A command that begins while the node is down takes it for dead. So do callers of `ChangeTopology` itself. That matters for a sole replica, which leaves its lane before its files follow: see the marked `TestARemovalWaitsForASoleReplicaThatWentDownWithItsFiles`.
