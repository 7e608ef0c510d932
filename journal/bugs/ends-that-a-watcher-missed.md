# Ends that a watcher missed

**How it showed.** A watcher that resumed over 10 s later, under load, never heard of some jobs' ends.

**Cause.** It was brought up to date from the grid, which had let go of them.

**Fix.** After more than 5 s, the catalog is read too.

**Tests.** `TestAWatcherThatResumesLateHearsOfEndsThatTheGridHasForgotten`.

**Cost.** Such a resumption lists all of its caller's jobs, as the catalog has no index by end.
