# A partial restore excused later gaps in the catalog

**How it showed.** Only in the code: after one partial restore, any later gap was neither reported nor kept from the archive, so the collector could miss a hold.

**Found by.** An independent tester (a model).

**Cause.** The excuse was one flag for the whole lineage and its heirs.

**Fix.** A gap notes its first epoch, and is excused only up to the restore's end.

**Test.** `TestTheCatalogGoesOnPastDamagedHistory`.

**Cost.** New damage before that end is still excused, in a catalog that has no later copy to start from.
