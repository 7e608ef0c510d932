# One full or dead disk kept two sound replicas down

**How it showed.** After a power cut they waited for ever for a few entries that only the old leader had.

**Cause.** Its log set their floor, and it could not lead.

**Fix.** They copy those entries, which only extends their logs. If its disk can be neither written nor read, it counts as stale. Counting a full disk as stale was simpler, but would lose committed entries beside one that was rolled back.

**Tests.** `TestASoundMajorityGoesOnBesideTheBestLogOnASickDisk`.

**Cost.** A second's wait. A replica whose own log ends in other uncommitted entries cannot copy; if that is so of both, the sick node must be stopped and declared lost.
