# An empty cluster was founded after a failed restore

**How it showed.** `restore` failed before it had written anything, and `up` then founded a cluster with no history in that folder, which took the new archive.

**Found by.** A tester, on the running system.

**Cause.** A folder that a restore had yet to fill looked like a new cluster's.

**Fix.** The command first puts the file `restore-unfinished` into each data folder that it is to fill, and removes it when that node is done. A node does not start beside it without a journal.

A tester of that fix ran an interrupted restore again, as the error said, and it stopped at the first node that was done. It now names those that are left.

**Tests.** `TestNoClusterIsFoundedOverAFailedRestore`, `TestAnInterruptedRestoreSaysWhichNodesAreLeft`.

**Cost.** After a restore that was run by mistake on an empty folder, that file must be deleted. The error says so.
