# A partial restore did not name a lost file

**How it showed.** A file's claim was deleted from the archive, and `restore --partial` did not list its job.

**Found by.** Seed 2005 of the horizon's generated test.

**Cause.** Only a receipt makes a restore miss a claim, and it names those that the nodes hold. The seed saves a file, and restarts the nodes with a `keep_local` of 1 ms while its segment is open.
A claim stayed for its receipt only once some archiver had asked the node, so after the start it left at once.

**Fix.** A start counts as an archiver's question about all time. The wait for the next question is now 90 s, since at 60 s it could end just before an idle lane's segment.

**What failed.** An earlier attempt broke `TestAnOldFileStaysWhileItsUploadIsYoung`, whose store has no archiver. The wait now begins in `Run`, so that test stands.
We also weighed reading pins, which list a claim's files, as a second record. But a pin is written before its upload, so a disaster during one would have every later restore miss a file that was never saved.

**Test.** `TestAFileStaysForItsSegmentAfterARestart`. The seed takes two minutes.

**Three more ways.** A claim also went unnamed if it left while its lane's archiving stood still, or between a failed upload and the next. Now a node remembers a claim that has left until its lane's archivers ask about a later span
(`TestAFileThatHasLeftIsNamedByItsSegment`). And a restored cluster archives segments again without having their files, so a restore also reads the parent's receipts of those (`TestAFileThatOnlyAParentsReceiptNamesIsMissed`).

**And a restart.** That memory was lost when every holder stopped before the receipt was written, and had room for 65,536 claims. Now a claim's file is renamed in its folder instead of being deleted, with its lane and times in the name.
That is atomic, takes no room on a full disk, and needs no bound. An earlier release deletes such a name at its start, as it does any with a suffix (`TestAFileThatHasLeftIsNamedAfterEveryHolderHasRestarted`).
