# A restored cluster could take no new archive

**How it showed.** A restored cluster lost its archive within `keep_local`. It refused every new location, with the advice to set another, so it had no backup and its disks filled.

**Found by.** A tester, on the running system.

**Cause.** Any location counted as seen before once a cluster was restored, and a log that began after entry 1 could begin no archive. The origin, which says where the earlier segments are, lay only in the lost one.

**Fix.** A restore records its archive's setting in each node's folder, with a copy of the origin in the file `origin`. Other nodes copy it from an archive that is shown to be theirs. A replica of lane 0 begins a new archive, origin first, only if the setting is new, it has that copy, and its log begins just where the old archive's segments end. The archiver does that even while its index is behind, since the index may be waiting for the origin.

**Test.** `TestARestoredClusterTakesANewArchiveWhileItsLogsHaveAll`, which also has the three refusals, and restores from the new archive.

**Cost.** One more file, of format 1. The old archive must be up when the new one is begun. A cluster that an earlier release restored must have read its archive once under this one.
