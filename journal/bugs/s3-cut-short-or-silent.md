# An object on S3 that was cut short was never mended, and a silent store held reads for minutes

**How it showed.** The log was never let go. A read of an old job failed after 180 s.

**Found by.** A tester of the second release.

**Cause.** A range past the end was taken for an outage. Each replica in turn waited a minute.

**Fix.** `InvalidRange` is damage, and a store has 5 s to begin its answer to a read.

**Tests.** `TestARangePastAnObjectsEndIsDamage` and `TestASilentStoreIsSoonGivenUp`.

**Cost.** A store that stalls for 5 s fails a restore, which must be run again.
