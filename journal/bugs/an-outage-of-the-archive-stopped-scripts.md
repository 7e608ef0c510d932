# An outage of the archive stopped scripts

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Scripts that had waited for longer than `keep_local` started while the archive was down. They held a runner's cores until their time limit.
- **Cause.** Nodes dropped a file by its age alone.
- **Fix.** They keep the files of plans and submitted scripts until those end.
- **Test.** `TestAnOldFileStaysWhileARunnerMayNeedItAndItsOwnerHasRoom`
- **Limit.** That gives way to a short disk, and to an owner who has used half of `files_mib`.
