# A checkpoint rested on one worker's word

**How it showed.** A bit flipped in a checkpoint that waited for its upload, and that worker restarted. The copy that was to decide the dispute loaded the same checkpoint.
The sound worker was outvoted, the job succeeded with a wrong result, and its replay diverged.

**Found by.** Flipping that bit in the simulator.

**Cause.** The packs' hashes were made from the changed bytes, and no loader compared those with the agreed digest.

**Fix.** [The digest stays with the checkpoint's name, and every user checks it](../agreed-checkpoints.md).

**Tests.** `TestNoCopyStartsFromACheckpointThatChangedAfterItsDigest`, `TestALoaderThatTrustsOneWorkerIsNoticed`,
`TestALaneTakesNoCheckpointUnderADigestThatWasNotAgreed` and `TestNoHistoryGoesForACheckpointThatIsNotTheAgreedOne`.
