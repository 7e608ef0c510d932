# A node without its archive dropped its index

**How it showed.** A restored cluster accepted a loss with the setting `archive` removed. After a question about an old job, the survivor logged "rebuilding a damaged index", and served no history at all, not even that of new jobs.

**Found by.** The author of the fix for [a restored cluster's survivor](a-recovery-stopped-a-restored-clusters-survivor.md), while testing it.

**Cause.** A node keeps no index file of a segment that only the archive holds. Without an archive, it took the missing file for damage, and cut its index back to build it again, which needs the archive.

**Fix.** Such a read fails as one does while the archive is down, and names the setting. The index stays.

**Test.** `TestWhatOnlyTheArchiveHoldsIsNoDamageToANodeWithoutIt`.

**Cost.** None known.

**Still open: a node with no index.** A node that began empty, or gave up entries, has no index. If its lanes have let entries go, it cannot build one until it has the archive again, and `reprise cluster` says so. Jobs run meanwhile.
`TestAnEmptyNodeWithoutItsArchiveIndexesWhatItsLogHolds` is marked as failing.

The entries that were let go are only in the archive, so nothing can serve those without it. Later ones could be served. The index cannot begin with them, since each segment goes on from the ledger
and the unmatched digests of the one before, and is found by its place among all the summaries. Two things are left to try, and neither was attempted.

- Copy the summaries and the last released segment's index file from a peer that has an index. That needs a new call between nodes. It fails if the survivor gave up entries too, or has dropped that file.
- Have a recovery keep the index of a node that gives up entries, cut back to what it keeps, where it now deletes the folder. That helps no empty node, but one survivor is enough to answer.
  It must be shown that nothing which was made from the lost entries stays in that folder.
