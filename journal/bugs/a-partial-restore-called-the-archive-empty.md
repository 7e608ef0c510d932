# A restore asked for `--partial`, and then called the archive empty

**Found by.** The simulator (seed 940002984), traced by an independent tester (a model).

**How it showed.** A restored cluster was lost before it had archived anything. A restore from its archive was refused with and without `--partial`.

**Cause.** Such a lineage is read with its parent's segments. `Remains` did not allow for that, either in finding lane 0 or in looking for losses.

**Fix.** It does both.

**Tests.** `TestAPartialRestoreOfAClusterThatHasArchivedNothingSinceItsOwn`.
