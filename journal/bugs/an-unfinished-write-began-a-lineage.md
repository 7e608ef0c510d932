# An unfinished write made a new archive look begun

**How it showed.** `TestARestoredClusterTakesANewArchiveAfterRecoveries` failed in one full run of the checks. With six copies on four cores, it failed 35 of about 70 times. The new archive named a parent lineage that it did not hold, so it could not be restored or read before the last recovery.

**Cause.** A write to a folder makes its directory first, and the folder's listing showed that directory. While one lane wrote the new archive's origin, another lane took the archive for one in use that lacked the origin. It wrote the origin from the lost archive, and sometimes won. A crash during the first write would have done the same. A bucket lists nothing until a write ends, so it was safe.

**Fix.** A folder lists a directory only if it holds an object, as a bucket does.

**Tests.** The same, unchanged, and `TestAFolderListsNothingOfAnUnfinishedWrite`.
