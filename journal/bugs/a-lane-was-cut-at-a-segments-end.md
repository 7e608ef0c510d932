# A recovery cut a lane at a segment's end

**How it showed.** A recovery from old folders, without the archive, cut a lane from 11 entries to 4. Two of its replicas then stopped archiving, with "segment 0 of lane 2 differs".

**Found by.** [The generator](../lineage-generator.md): seed 620003621, one of 10,000.

**Cause.** A segment ends before a seal or a marker, so only the entry after it shows that it ends. The parent's segment 0 ended with entry 4, and one replica had let it go, so the new lineage inherited it.
But the recovery replaced the marker in entry 5. The replicas that had the whole log indexed it again, and their segment 0 ran on to entry 7. No index was stale, and the logs agreed.

**A first fix.** A lineage did not inherit a segment that ends with a lane's last kept entry, unless the best log began there.

**What that left.** Further tests used logs that end at and around a segment's end. A lane cannot end at the start of its best log: that was already refused. But three neighbours of the case failed.

| Logs | What happened |
|---|---|
| A log ends with the segment, and its index has seen the next entry | The recovery gave up nothing there, so the index stayed. Replicas disagreed, with "segment 0 of lane 0 differs". |
| One is only a snapshot, and another ends at the same entry | The first could count as the best, and the recovery was refused. |
| A log begins before the last kept entry, but the checkpoint that let it begin there comes later | It was kept, and could lead, though no copy can start from it. The generator's stand-in then gave a wrong hash. |

**Fix.** A recovery keeps a log only if each shard can start from it. Such a log has the last segment, so that is never inherited. Of two logs that end alike, the longer is better.
An index that is opened checks the entry after its last segment.

**Tests.** `TestALaneThatIsCutAtASegmentsEndIsArchived`, `TestALogThatIsOnlyASnapshotYieldsToOneWithItsEntries` and `TestALaneThatEndsNearTheStartOfItsBestLogIsArchivedOrRefused`.
