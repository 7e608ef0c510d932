# A checkpoint within a stall voided its backup

**How it showed.** With default settings, a lane [stalled](../stalled-lanes.md) for 70 s and returned. A restore from the next seconds lost 43 s of a sound lane. Copies of the archive from just before and just after lost under 4 s.

**Found by.** An independent tester (a model), on real processes.

**Cause.** While the lane's backlog is being archived, the last verified epoch lies within the stall. The restore wrote the lanes out from the checkpoints before that epoch, and one of those was within the stall too.
The lanes fitted only with the hashes cut back to the stall's start, which is before that checkpoint. A recovery must give up there, as a node's log has nothing earlier, and the restore did likewise.

**Fix.** The restore begins again from before that checkpoint, and from no later than every lane calls chained. Only the final result is weighed against a cut at the last verified epoch.

**Test.** `TestEachCopyOfAnArchiveRestoresTheLanesBesideAStall`. Before the fix it failed in 4 seeds of 16.

**Cost.** Such a restore writes the lanes out two or three times.

## Three seeds that blamed the restore

The lineages' generator reported three restores that ended an epoch or two before the archive's last verified one. In each, lane 0 went on after a leap of the clock, and the last hash lay among entries that had to be cut.
Every lane kept all its inputs of the verified epochs, and lane 0 kept more. So the check was wrong to demand the same last *hash*. It now lets a restore that says it goes on unverified name an earlier hash of the same history,
and demands that the restored inputs give the archive's last hash again. The seeds are in `TestARestoreThatLeavesVerifiedEpochsUnhashedKeepsTheirInputs`.
