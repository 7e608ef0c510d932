# A rewind brought back jobs without their history

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** After a rewind, jobs whose history was deleted read as unexpired, and `hold` succeeded on them.
- **Cause.** The rewind gave up the move, and only the journal's horizon counted.
- **Fix.** A job has also expired if the archive's record has let it go, and the cluster journals that record's move again.
- **Test.** `TestARewindBringsBackNoJobWithoutItsHistory`
- **Limit.** A node that starts while the archive is down knows only the journal's horizon.
