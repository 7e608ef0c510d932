# A request id that was used in damaged history passed for new

**How it showed.** A job began, ended and was forgotten by the grid within epochs that the archive can no longer give. A catalog that was built again found no job for its request id,
so a late retry of its submission started a second job.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The catalog [goes on past the damage](old-damage-disabled-a-restore.md), and took only the jobs from the grid's next checkpoint.

**Fix.** That checkpoint is a second record: the grid keeps a request id for ten minutes after its job's end, however soon it forgets the job. The catalog takes those too, and
a retry fails with `data_loss` and its job's number. The record is whole if the gap is shorter than ten minutes, or if every job number since the gap began is accounted for.
Otherwise the catalog vouches for no request id that it does not know. Another replica's is asked, and if all have such a gap, the submission fails with `data_loss`.

**Cost.** Only after ten minutes of history without one sound checkpoint of the grid: until the archive is mended, a submission must leave its request id to the client or the
node, or send `Reprise-New-Since`. The clients do not send that for `rerun --continue`, so it is refused too.

**Tests.** `TestARequestIDThatWasUsedInAGapDoesNotPassForNew`, `TestTheCheckpointAfterAShortGapTellsUsedRequestIDsFromNewOnes`, `TestOnlyARequestIDThatMayBeLostIsRefused`.
