# A removal gave up files at a reboot

**How it showed.** All three holders of some files were being removed, and rebooted before they had handed them over. `cluster remove` ended at once, and the nodes said that their folders could be deleted. Those held the only copies.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A dead node must be removable, so a drain waited for files only while the node answered. And all of a lane's replicas could leave before any file had followed.

**Fix.** No sound replica leaves a lane while one that stays lacks files, so the holders change one at a time.

A sole replica has no such partner, and leaves before its files follow. At first only the running command remembered what it owed, so in the last release a second command took it for dead.
Now the change that gives its lane other replicas also marks it in the topology. The cluster clears the mark once the node knows that topology and owes nothing. Until then no drain or removal ends, unless the node is down and `remove` has `--accept-loss`.
The mark is saved only after `cluster finalize`. Before, any node that is down and was the last to leave a data lane of one replica counts as owing.

Keeping the node in the lane until its files had followed would have needed no mark. But an interrupted drain could not tell that from a lane of two, and the lane would stop with the node.

**Tests.** `TestOnlyADeadReplicaLeavesWhileOneThatStaysLacksFiles`, `TestARemovalWaitsForASoleReplicaThatWentDownWithItsFiles`, `TestASoleReplicaOwesItsFilesFromTheMomentOfAMove` and `TestASoleReplicaThatHasHandedOverIsRemovedWhileItIsDown`.

**Cost.** Several moves of one lane copy its files in turn. During an upgrade, a former sole replica must be up to be removed without the flag.
