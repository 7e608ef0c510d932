# One list blocked all others

**Found by** three independent testers (models), on running clusters.

**How it showed.** One `reprise faults`, or a search deep into a large document, held up everyone's lists and submissions with request ids for 10 s or more.

**Cause.** A query held the catalog's lock to its end, even after its caller had left.

**Fix.** Lists read a snapshot without the lock, and check their caller at each read. A field has at most 256 levels.

**Test.** `TestAListHoldsNoLockAndEndsWithItsCaller`.
