# A new archive was at once the only copy

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An old cluster's first archive was lost after seconds, and the history with it.
- **Cause.** `keep_local` counted from the data's own time.
- **Fix.** It also counts from the store's date of the upload, unless the disk is short.
- **Test.** `TestASegmentRipensFromItsUpload`, `TestAnOldFileStaysWhileItsUploadIsYoung`
