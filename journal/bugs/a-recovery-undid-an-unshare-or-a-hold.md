# A recovery undid an unshare or a hold

**How it showed.** After a rewind, a recovery or a restore, a job was shared again with someone who had been taken off it. A hold was lost in the same way, and the next move of the horizon deleted that job.

**Found by.** Reading.

**Cause.** Both are inputs, and went with the history that was given up.

**Fix.** As with a revocation, the gateway posts a notice to the archive before it answers. That has the job's revision. Each lineage repeats the notices of the others for jobs that have not passed that revision, and takes the job to it, so a later `share` stands.
A cousin's revisions say nothing, so its notices are repeated once in each line of descent, whatever theirs.
Nor do an ancestor's, once the recovered cluster has amended the job itself, as it may in its first seconds or while its archive is down. So from semantics 6 a notice also names a seal that came after the change.
If this history lacks that seal, the notice is repeated once like a cousin's. The repetition gets a notice of its own, since that too may be given up.
Revisions still decide for notices without a date, and for those that the line has heeded: they are in the journal, so no crash can make a repetition undo a later `share`.
A move of the horizon that was given up is repeated before an array's hold, which otherwise took in members that the move had deleted.
A node's first answers wait up to 2 s for that, and the horizon does not move before it. Nothing that is repeated gives access or ends a hold.

**Test.** `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem`, `TestAnUnshareOutlastsAmendmentsThatAreMadeWithoutTheArchive`, `TestARepeatedHoldMissesTheMembersThatALostMoveHasDeleted` and `TestACousinsUnshareAndHoldAreRepeatedOnceWhateverTheirRevision`. An independent tester (a model) showed that the first fix passed over a cousin's notices, and repeated an array's that had not been lost.

**Cost.** Each `unshare`, `hold` and `unhold` waits for one write to the archive, for at most 5 s, and leaves a small object for good. Each new lineage reads them all once, and a restore copies them.

**Limits.**

- There is no notice without an archive, from an earlier release, or if the node stopped before the archive was back. Logs are not searched for such amendments. The answer [says if the archive has yet to take the notice](an-unshare-did-not-say-that-it-was-unarchived.md).
- A notice from before semantics 6 is passed over if a recovered cluster amends the job past its revision before it has read it.
- A `share` that is made before the notice is read is undone by it.
- Someone who was made a mere reader of an array or a schedule in the lost history is taken off it.
