# A stranger kept an expired script

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A job whose arguments named another researcher's script kept its log and files from being deleted.
- **Cause.** An [earlier fix](a-resume-needed-an-expired-job.md) believed `script.continues` in any live job.
- **Fix.** Only a script counts, and only if an operator submitted it, or the old job is its owner's or is shared with that owner or its project.
- **Test.** `TestOnlyAScriptWhoseOwnerMayReadAJobKeepsIt`
- **Limit.** Access through another project keeps nothing. A dry run lists a continued job both as expiring and as kept, and its data goes with the first move after the continuation's end.
