# One full or dead disk kept two sound replicas down

**How it showed.** After a power cut they waited for ever for a few entries that only the old leader had.

**Found by.** A review of the second release, which showed it with a test.

**Cause.** Its log set their floor, and it could not lead.

**Fix.** They copy those entries. If its disk can be neither written nor read, it counts as stale. Counting a full disk as stale was simpler, but would lose committed entries beside one that was rolled back.

**Tests.** `TestASoundMajorityGoesOnBesideTheBestLogOnASickDisk` and `TestOneSoundReplicaThatCanCopyIsEnough`.

**Cost.** A second's wait. The sick node must run this release. A tail that conflicts is [replaced](conflicting-tails-beside-a-full-disk.md).

**What failed.** A replica first asked for its own last entry too, to match the logs. A read stops at a file's end or after 1 MiB, so it could get that one for ever. The answer now names the term before.
