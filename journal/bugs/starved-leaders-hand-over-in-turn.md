# Starved leaders hand over in turn

**How it showed.** With three cores for two clusters and a compiler, a cluster was not healthy 40 s after its last fault. In that time, leaders handed over six times because "workers or agents cannot reach" them, between the same two nodes.

**Found by.** An independent tester (a model), [with the outside checker](../checker-failures.md#what-waited-for-what).

**Cause.** Not traced beyond the logs. The network was whole, so nodes that lacked cores were taken for cut off.

**Fix.** None. Nothing was lost, and the lanes served between the elections.

**Test.** None in the repository.
