# One bad bit in old history disabled a restored cluster

**How it showed.** Lists of jobs and faults, and submissions with a request id, failed for good. A bad receipt failed the restore itself.

**Found by.** A tester of the second release, on the running system.

**Cause.** The catalog was built from epoch 1, and retried for ever. A lane's index needed every receipt.

**Fix.** The catalog goes on from the grid's next checkpoint, takes the jobs and faults that it holds, and reports the gap. A question about a job that was lost in it fails with `data_loss`. A summary is read from its object if the receipt is damaged.

**Tests.** `TestTheCatalogGoesOnPastDamagedHistory`, `TestAJobThatEndedInAGapIsNeitherRunningNorUnknown` and `TestADamagedReceiptCostsOnlyItsOwnEntries`.

**Cost.** Lists leave out the jobs that were lost in a gap. Their request ids [stay used](request-id-lost-in-a-gap.md).
