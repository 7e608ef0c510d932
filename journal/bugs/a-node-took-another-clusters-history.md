# A node took another cluster's history from a wrong mount

**How it showed.** A journal node started with an empty folder while another cluster's archive was mounted in the place of its own. It then listed that cluster's jobs and results, and `reprise logs` printed its records. The lists stayed wrong
after the mount was put right and the node restarted. A node that had its index called the archive damaged.

**Found by.** A tester, on the running system.

**Cause.** Only the archiver checked [whose archive it was](nothing-said-whose-archive-it-was.md). An index saved whatever summaries it found there, and the catalog was derived from them.

**Fix.** Two checks, since an archive of an earlier release has no name, and nothing records the name of one that a cluster was restored from.

- A node reads the archive's name after each origin, fork or receipt that it would remember, and before it calls an object damaged or a pack lost. Another cluster's name fails the read as an outage does.
- An index saves no summary from the archive until each goes on from the one before, and the log's snapshot from the last, by entry and by the time of the seal. Summaries that do not lead there are dropped, also at a start.
  Before an archived segment is read, its summary is compared with the index's own.

**Test.** `TestAnotherClustersHistoryIsNeverTakenFromTheArchive`. On the running system, with the wrong mount on every machine, no answer was the other cluster's, and all 508 were right after the mount was mended, with no restart.

**Cost.** One more small read for each receipt that is not cached. An import holds 512 bytes for each segment in memory until it ends, and begins again after a restart or an outage.

**Catalogs from before the fix.** One that went on with its own cluster's history ends at a seal of that, and so passed the check at a start. Each start now also holds the times of up to 16 of its oldest jobs, if they
are from before semantics 4, against the seals of their epochs. If one differs, the catalog is built again, and not from a copy in the archive, which may be of the same catalog.
To rebuild every old catalog once was rejected: submissions wait for a catalog, a long history takes hours, and one behind the horizon cannot be derived. `TestACatalogThatBeganWithAnotherClustersJobsIsBuiltAgain` plants such a job; no real catalog of the second release was tried.

**Limit.** It is not recognised once those epochs have expired, or if it took only faults from the other cluster.
