# A client that met a starting node could not submit without the archive

**How it showed.** With six copies on four cores, `TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive` failed 8 of 30 times. A new job was refused, since only the archive could say whether its request id had been used.

**Cause.** The Go client shows that an id is new by stating a time of the cluster from before it made the id. A node that has just started states no time. The client kept that empty answer for a minute, and its later calls went through a pipe, whose answers state none either.

**Fix.** A client without a time asks again, and takes one from the first job that it submits.

**Tests.** The same, unchanged, and `TestAJobGivesTheFirstReadingIfNoNodeHasStatedOne`.
