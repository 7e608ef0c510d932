# A restore did not miss a file that no receipt named

**How it showed.** A file's claim was deleted from the archive, and the restore said nothing.

**Found by.** The seeded test of the horizon.

**Cause.** A receipt names the claims that the nodes hold. With a short disk or a tiny `keep_local`, they had dropped it before its segment closed.

**Fix.** A claim stays until an archiver has been told of it, or for 90 s.

**Test.** `TestAFileThatMayLeaveAtOnceIsNamedByItsSegment`.

**Cost.** A claim can [still go unnamed](a-partial-restore-did-not-name-a-lost-file.md).
