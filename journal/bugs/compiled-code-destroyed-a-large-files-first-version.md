# Compiled code destroyed a large file's first version

**How it showed.** Found by reading. In a resume, a library or a program wrote to a file that was too large for the cache. The user's own changed at once, and no version stayed.

**Cause.** The copy has a hard link to such a file, which only an open that Python announces replaces with a copy.

**Fix.** The host holds a read lease on each linked file. The kernel then makes an open for writing wait, and the host sets a version aside first. That goes again at the end if the file has not changed.
To copy every large file beforehand would have no bound, and not every file system can clone one.

**Test.** `TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion`, `TestALargeFileThatCompiledCodeOnlyOpensForWritingLeavesNoCopy`.

**Cost.** Such an open waits for the copy, also if it is the user's, and one that may not wait fails once. Left: files of over 4 GiB or a quarter of the free room, other users' files, those beyond the first 1,000, and systems without leases.
