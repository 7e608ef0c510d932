# A slower node undid a share

**How it showed.** After a restore, a job was shared again with someone whose unshare had just been [repeated](a-recovery-undid-an-unshare-or-a-hold.md). The share was acknowledged, and was gone a moment later. Nobody gained access.

**Found by.** `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem`, in a full run of the tests. On crowded cores it then failed three times in fewer than 100 runs.

**Cause.** Every journal node repeats the notices for itself. A notice of a time that was given up is *owed*, whatever the job's revision, until the archive has a note that this lineage has heeded it. Each node read those notes once, at its start.
The quickest node finished, wrote the note, and took the share. A slower one then saw a job that lacked an owed unshare.

**Fix.** Between its look at a job and its amendment, a node asks whether another has noted that it heeded just these notices, and stops if so. A node takes shares only after it has written that note, unless it has found the archive away. So a share that the look has seen implies the note, and one that comes after the look makes the amendment late.

| Option | Why not |
|---|---|
| Ask for the note that the lineage is heeded | Our first fix. A second reader (a model) saw that a node writes it even if it has missed a notice, which a slower node would then drop too. That errs toward giving access. |
| Only the leader repeats notices | A change of leader brings the same race back. |
| Put the note in the journal | That is sounder, but needs a new input. The fifth release's notices must be heeded before `cluster finalize` too. |

**Test.** `TestASlowNodeDoesNotUndoAShareThatFollowsAnothersRepetition` holds one node's read of the notice. It failed 20 times of 20 without the fix, and passed 20 with it.

**Cost and limits.** One more request to the archive for each repeated amendment. A share can still be undone if the archive is away or refuses the note, or if two nodes have listed different notices.
