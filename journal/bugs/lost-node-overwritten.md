# A lost node that returned late was overwritten in silence

**How it showed.** It held the last copy of inputs that a recovery had given up, and took a snapshot over them.

**Found by.** A tester of the second release.

**Cause.** The leader compared terms, and no longer knew those of the entries that it had let go.

**Fix.** The topology keeps, for each lane, the term of each recovery and the last entry that it kept.

**Tests.** `TestAReplicaThatKnewMoreIsExposedAfterTheLaneHasLetThatPlaceGo`.

**Cost.** A field in the topology. Recoveries by earlier releases are not in it.
