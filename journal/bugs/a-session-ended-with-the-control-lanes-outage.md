# A Go session ended when lane 0 had no majority for long

**How it showed.** An idle session at a node that stayed up ended 23 s into the outage, and never got the replies that were still due.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** Such a node now ends every open call, so that a revoked token cannot go on. The session's listeners then gave up as any stream does.

**Fix.** A listener that has been open waits for as long as some node answers `unavailable`. It then reads what it missed from the logs.

**Test.** `TestASessionOutlastsTheControlLanesOutage`.
