# A file was missed on its way to the archive

**How it showed.** A node that had been cut off said that a job had no such file, though the file had been acknowledged. An export would have left it out. Nothing was lost.

**Found by.** The outside checker, with a `keep_local` of 1 s.

**Cause.** A search asked the archive, and then the nodes that had been slow. Meanwhile those archived the file and let it go.

**Fix.** Before a search says that a file is absent, it asks the archive last.

**Tests.** `TestAFileThatMovesToTheArchiveDuringASearchIsFound`.

**Cost.** A search for a file that does not exist reads the archive twice.
