# The root lineage was mistaken in three ways

**Found by.** A second reading, which looked for ways to have a live lineage marked as ended. All three need a cluster that an earlier release began. The generator of lineages founds only new ones.

| How it showed | Cause | Fix |
|---|---|---|
| A recovery with a mistyped `--lineage` set every log aside, and went back to the end of the root's archive. | Any name that was not 16 hexadecimal digits counted as the root. | A name must be a folder's, `root`, or well formed. |
| A drill of the third release was recovered from empty folders. Its workers then stopped the original cluster. | The archive calls both `root`, and the plan ended that name. | The plan ends the name that the archive bears. |
| A cluster of the second release was upgraded by a recovery. Copies of its old folders then confirmed jobs, though the archive was up. | The new lineage had named the archive, so the root took it for another cluster's and did not ask it. | Any archive with the cluster's id says which lineages have ended. |

The last two were shown on real processes, with the released binaries, before and after the fix.

**Tests.** `TestAMistypedLineageIsNotTakenForTheRoot`, `TestARecoveryOfAnEarlierReleasesDrillEndsOnlyTheDrill` and `TestAnArchiveThatARecoveryNamedTellsTheRootThatItHasEnded`.
