# Workers followed a lineage that a recovery had replaced

**How it showed.** Journal nodes that started with their folders from before a recovery served as the old cluster. Workers followed them, and forgot what they had witnessed. All that was confirmed since the recovery was gone, and nobody had accepted a loss.

**Found by.** Reading the rule by which workers follow.

**Cause.** Lineages were taken to have no order at all. But a recovery knows its parent, and writes that in its origin.

**Fix.** Workers and agents keep the origin too, and never follow a lineage that it names. A lane does not start from disks once the archive, a journal node or a worker has shown its lineage an heir.

**Tests.** `TestFoldersThatARecoveryHasReplacedDoNotServeAgain`, on real nodes, and `TestOnlyARecoveryEndsALineage`.
