# Witnesses ignored the zones that workers were started with

**Found by.** An independent tester (a model).

**How it showed.** With one rack of three down, the restart of a journal node stopped the cluster.

**Cause.** Further witnesses were chosen by the topology's zones, which lack a worker's `--zone`. Four of the five were in the lost rack.

**Fix.** [Recruiting](../recruiting-witnesses.md) goes by the zones that the workers state.

**Tests.** `TestAMajorityRestartsBesideWhicheverWorkersRun`, `TestWitnessesOutlastAnyZone`.
