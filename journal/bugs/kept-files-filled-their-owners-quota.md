# Kept files filled their owner's quota

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A submitted script saved 40 MiB, waited past `keep_local`, and was refused 70 MiB more under a limit of 100.
- **Cause.** An [earlier fix](an-outage-of-the-archive-stopped-scripts.md) kept its files on the nodes, where they still counted.
- **Fix.** Files that stay only for a job's sake do not count.
- **Test.** `TestAnOldFileStaysWhileARunnerMayNeedItAndItsOwnerHasRoom`
- **Limit.** Until they have left, a node may have one and a half times `files_mib` of one researcher's files.
