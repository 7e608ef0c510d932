# The check of an archive passed one that could not be restored

**How it showed.** A flipped bit in a state, an index or a pack went unnoticed.

**Found by.** A tester of the second release.

**Cause.** `replay --archive` read only what a replay needs.

**Fix.** It first holds every object against the SHA-256 in its receipt, and reads every pack that a checkpoint names. A pack that the cluster lost before archiving is marked by an object ending in `.lost`, and excused.

**Tests.** `TestACheckFindsABadBitAnywhereInAnObject` and `TestAnArchiveThatLacksAnEndOrAPackIsNotWhole`.

**Cost.** The archive is read twice, unless `--from` or `--through` asks for a stretch. Earlier releases left no mark, so a checkpoint that they lost fails the check.
