# Ends that a watcher missed

**How it showed.** A watcher that resumed under load never heard of some jobs' ends.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** It was brought up to date from the grid, which had let go of them.

**Fix.** The catalog is read too. To do so only after 5 s failed, as the grid drops a burst of large results at once.

**Tests.** `TestAWatcherThatResumesLateHearsOfEndsThatTheGridHasForgotten`.

**Cost.** A resumption from before the node's last 30 s of changes lists all of its caller's jobs, as the catalog has no index by end.
