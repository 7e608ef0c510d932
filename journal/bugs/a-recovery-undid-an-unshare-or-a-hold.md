# A recovery undid an unshare or a hold

**How it showed.** After a rewind, a recovery or a restore, a job was shared again with someone who had been taken off it. A hold was lost in the same way, and the next move of the horizon deleted that job.

**Found by.** Reading.

**Cause.** Both are inputs, and went with the history that was given up.

**Fix.** As with a revocation, the gateway posts a notice to the archive before it answers. That has the job's revision. Each lineage repeats the notices of the others for jobs that have not passed that revision, and takes the job to it, so a later `share` stands.
A cousin's revisions say nothing, so its notices are repeated once in each line of descent, whatever theirs.
A node's first answers wait up to 2 s for that, and the horizon does not move before it. Nothing that is repeated gives access or ends a hold.

**Test.** `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem` and `TestACousinsUnshareAndHoldAreRepeatedOnceWhateverTheirRevision`. An independent tester (a model) showed that the first fix passed over a cousin's notices, and repeated an array's that had not been lost.

**Cost.** Each `unshare`, `hold` and `unhold` waits for one write to the archive, for at most 2 s, and leaves a small object for good. Each new lineage reads them all once, and a restore copies them.

**Limits.**

- There is no notice without an archive, from an earlier release, or if the node stopped before the archive was back. Logs are not searched for such amendments.
- If a recovered cluster amends a job past that revision before it has read the notice, as when it runs without its archive, the notice is passed over.
- Someone who was made a mere reader of an array or a schedule in the lost history is taken off it.
- A hold is repeated before a lost move of the horizon, so members that the move had deleted read as both held and expired.
