# The horizon stopped at an earlier checkpoint

**How it showed.** On busy cores, `TestRetentionGoesOnThroughARecovery` once in four runs waited a minute for the horizon to reach a new checkpoint, and the cluster named no problem. No release has the bug.

**Cause.** This was inferred from the code, since that run did not print the horizon. `reprise horizon move now` takes a checkpoint, waits until some replica of each lane lists it, and asks a gateway to move there.
The gateway listed the checkpoints of its own replicas. If one of them was a few entries behind, it chose the checkpoint before, and reported success with less deleted than was asked. The collector could fall short in the same way.

**Fix.** Both first ask every replica how far it has come (`Source.CatchUp`), and a replica lists checkpoints only once it has the furthest entry that its reader knows of. A replica that is silent for 3 s is passed over.

**Tests.** `TestCheckpointsAreListedAsOfTheFurthestReplicaAfterCatchingUp`, `TestCheckpointsAreNotListedByAReplicaThatTrailsTheReader`. The horizon's tests now check where each move ended.
