# A node without its archive dropped its index

**How it showed.** A restored cluster accepted a loss with the setting `archive` removed. After a question about an old job, the survivor logged "rebuilding a damaged index", and served no history at all, not even that of new jobs.

**Found by.** The author of the fix for [a restored cluster's survivor](a-recovery-stopped-a-restored-clusters-survivor.md), while testing it.

**Cause.** A node keeps no index file of a segment that only the archive holds. Without an archive, it took the missing file for damage, and cut its index back to build it again, which needs the archive.

**Fix.** Such a read fails as one does while the archive is down, and names the setting. The index stays.

**Test.** `TestWhatOnlyTheArchiveHoldsIsNoDamageToANodeWithoutIt`.

**Cost.** None known.

**Limit.** A node that began empty, or gave up entries, has no index. If its lanes have let entries go, it cannot build one until it has the archive again, and `reprise cluster` says so. Jobs run meanwhile.
