# A job whose parts together passed half a node could not be replayed

**How it showed.** Five parts of 150 MiB ran on nodes of 1 GiB. `replay` and `commands` were then refused for ever with "too little memory free", and so was `logs` once the caches were gone.

**Cause.** Workers keep parts on their disks, but a journal node took all parts forward together, in memory.

**Fix.** A part replays from its own tape, so parts take turns when their limits together do not fit. The job's chain goes by epoch, so the digests are then read a second time.
A query of the log that finds no room derives one shard at a time.

**Tests.** `TestAJobReplaysWhereOnlyOneOfItsPartsFits`, `TestPartsThatTakeTurnsGiveTheSameReport` and `TestLogsAreDerivedWhereOnlyOneShardFits`. The memory test in `test/e2e` no longer accepts the refusal.

**Cost.** Such a replay uses fewer cores, and such a query starts from a checkpoint for each turn.

**Open.** A rerun runs all parts at once, as they talk to each other. One that does not fit is refused, and can be run on an evidence file on a larger machine.
`TestAJobRerunsWhereItReplays` is expected to fail.
