# A job whose parts together passed half a node could not be replayed

**How it showed.** Five parts of 150 MiB ran on nodes of 1 GiB. `replay` and `commands` were then refused for ever with "too little memory free", and so was `logs` once the caches were gone.

**Found by.** The design journal named it as a limit, and a tester of the second release showed it on the running system.

**Cause.** Workers keep parts on their disks, but a journal node took all parts forward together, in memory.

**Fix.** A part replays from its own tape, so parts take turns when their limits together do not fit. The job's chain goes by epoch, so the digests are then read a second time.
A query of the log that finds no room derives one shard at a time.

**Tests.** `TestAJobReplaysWhereOnlyOneOfItsPartsFits`, `TestPartsThatTakeTurnsGiveTheSameReport` and `TestLogsAreDerivedWhereOnlyOneShardFits`. The memory test in `test/e2e` no longer accepts the refusal.

**Cost.** Such a replay uses fewer cores, and such a query starts from a checkpoint for each turn.

**Reruns.** A rerun's parts talk to each other, so they cannot take turns, and such a rerun was refused. Now, when the node finds no room, parts that are not running go to its disk, even within an epoch.
`TestAJobRerunsWhereItReplays` and `TestPartsOnTheDiskChangeNothing` show it, and the memory test in `test/e2e` reruns 16 parts of 100 MiB on a node of 1 GiB.

A part is written and read again each time that it runs. So a rerun is still refused once it has written 64 GiB, if under 4 GiB of the disk would stay free, or if about four times one part does not fit. Its evidence file can then be rerun on a larger machine.
