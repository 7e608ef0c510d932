# A recovery could cut a lane before the checkpoint that it starts from

**How it showed.** `TestARecoveryGoesOnFromTheBestLogsThatFit` hung in one full run of the checks. After `--accept-loss`, no grid started: "no replica supplies its checkpoint".

**Found by.** A full run of the checks.

**Cause.** A log is let go as far as its latest lasting checkpoints allow, and the packs of passing ones are deleted. A cut between the log's start and such a checkpoint left nothing to start from.

**Fix.** Such a cut counts as one in the part that was let go, so the cluster goes back to its archive.

**Test.** `TestNoLaneIsCutBeforeTheCheckpointThatItStartsFrom`.

**Cost.** In that case the recovery also gives up what the archive lacks.
