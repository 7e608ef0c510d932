# A rerun took a process id for a difference

- **Found by** an independent tester (a model), before any release had it, and by the test of agreement.
- **How it showed.** `rerun` said that standard error differed, for a logged process id, or for the complaint of a pool's worker whose script had been killed.
- **Cause.** Only times and folders were passed over.
- **Fix.** So are the places where the rerun has its own processes' ids, and what workers write outside their tasks.
- **Test.** `TestARerunPassesOverProcessIDsAndIdleWorkersInStandardError`
- **Limit.** Two unlabelled ids under 300, as in sandboxes, are compared.
