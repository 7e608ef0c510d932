# A node without its archive dropped its index

**How it showed.** A restored cluster accepted a loss with the setting `archive` removed. After a question about an old job, the survivor logged "rebuilding a damaged index", and served no history at all, not even that of new jobs.

**Found by.** The author of the fix for [a restored cluster's survivor](a-recovery-stopped-a-restored-clusters-survivor.md), while testing it.

**Cause.** A node keeps no index file of a segment that only the archive holds. Without an archive, it took the missing file for damage, and cut its index back to build it again, which needs the archive.

**Fix.** Such a read fails as one does while the archive is down, and names the setting. The index stays.

**Test.** `TestWhatOnlyTheArchiveHoldsIsNoDamageToANodeWithoutIt`.

**Cost.** None known.

## A node with no index

**How it showed.** A node that began empty, or gave up entries, has no index and no catalog. If its lanes had let entries go, it could build neither without the archive, and served no history, even of new jobs.

**Cause.** Each segment goes on from the ledger of the one before, and is found by its place among all the summaries. The catalog is derived from the first epoch.

**Fix.** The log's snapshot has that ledger. A node without an archive begins there, with one summary that stands for all before it, and every read of that one fails and names the setting. These segments have other numbers than the archive's,
so their summaries stay in memory. The catalog goes on from the grid's latest checkpoint. It answers only for single jobs that it has, so that no list is short and no used request id passes for new, and it is built again once the node has an archive.
`reprise cluster` lists both as problems, and the node never counts as having the lane's history.

| Other ways | Why not |
|---|---|
| Copy the summaries from a peer | It needs a new call between nodes, and fails if the survivor gave up entries too |
| Have a recovery keep an index, cut back | It helps no empty node, and something made from lost entries might stay |

**Tests.** `TestAnEmptyNodeWithoutItsArchiveIndexesWhatItsLogHolds`, `TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive`.

**Cost.** A field in the catalog's `Gap`. Until it has its archive, such a node indexes its whole log at each start, keeps a summary in memory for each segment, and lists only the checkpoints in its log.

**What no fix can serve.** What was let go is only in the archive. Unless a node has kept its catalog, lists of jobs and faults therefore fail, and so does the search for a request id that may be old.
