# Workers that joined by token were no witnesses

**Found by.** An independent tester (a model).

**How it showed.** In a cluster that was set up by the manual, old copies of the journal's folders took jobs beside running workers. With one journal node long dead, the restart of another stopped the cluster.

**Cause.** The witnesses were the names worker-1 to worker-5, whether or not those ran, and joining skips the names that `init` issued.

**Fix.** The control lane's leader [recruits witnesses](../recruiting-witnesses.md) among the workers that run.

**Tests.** `TestAMajorityRestartsBesideWhicheverWorkersRun`, `TestRecruitsMakeUpForWorkersThatDoNotRun`.
