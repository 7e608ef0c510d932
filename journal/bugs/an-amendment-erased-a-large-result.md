# Tagging, sharing or holding an old job erased its large result

**Found by** two independent testers (models), on running clusters.

**How it showed.** A job that the grid had forgotten, with a result of over 16 KiB, read as `succeeded` with no result after any amendment. Its dependents were given `None`.

**Cause.** The catalog passed its own abridged job to the code that takes whole ones, which wrote the absent result over the stored one.

**Fix.** An abridged job has its own type, and the code that stores one writes no result. A catalog without the mark of this fix, also one taken from an archived copy, looks for empty results and derives them again:
from the grid, or for a held job behind the horizon, by replaying the job. Until then it makes no copy of itself, so nothing is deleted from the archive. A result that cannot be had stays omitted in lists, and
`GetJob`, a dependent, a retry and an export fail with `data_loss`. That is so for an expired job, and for a held array behind the horizon, whose members do get theirs back.

**Tests.** `TestAnAmendmentKeepsALargeResult` and `TestErasedResultsAreMendedBeforeTheCatalogIsCopied`.
