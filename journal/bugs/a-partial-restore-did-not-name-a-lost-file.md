# A partial restore did not name a lost file

**How it showed.** Seed 2005 of the horizon's generated test failed.

**Found by.** The horizon's generated test.

**Cause.** Probably this: just after a restart, `awaitsReceipt` has no last span, and lets a file leave a node before a receipt names it. That takes a very short `keep_local`, or a disk that is short.

**Fix.** None. The one that was tried broke `TestAnOldFileStaysWhileItsUploadIsYoung`, and was dropped.

**Test.** None is marked.
