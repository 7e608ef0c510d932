# A restore revived a revoked token

**How it showed.** A token was revoked after a rewind. In a restore of the abandoned lineage, it worked.

**Found by.** An independent tester (a model).

**Cause.** A restored cluster read only its own archive's notices.

**Fix.** A restore copies the old archive's notices of tokens.

**Test.** `TestARestoredArchiveInheritsRevocations` covers the copy, but not a whole restore.
