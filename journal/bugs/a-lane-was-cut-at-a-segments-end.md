# A recovery cut a lane at a segment's end

**How it showed.** A recovery from old folders, without the archive, cut a lane from 11 entries to 4. Two of its replicas then stopped archiving, with "segment 0 of lane 2 differs".

**Found by.** [The generator](../lineage-generator.md): seed 620003621, one of 10,000.

**Cause.** A segment ends before a seal or a marker, so only the entry after it shows that it ends. The parent's segment 0 ended with entry 4, and one replica had let it go, so the new lineage inherited it.
But the recovery replaced the marker in entry 5. The replicas that had the whole log indexed it again, and their segment 0 ran on to entry 7. No index was stale, and the logs agreed.

**Fix.** A lineage does not inherit a segment that ends with a lane's last kept entry, if the best log still has its entries.
A replica that has let the segment go drops the lane and catches up, like one that has let go of more.

**Not covered.** If the best log itself begins right after the last kept entry, the segment is still inherited, and a replica that has its entries could differ in the same way. No seed has shown that.

**Test.** `TestALaneThatIsCutAtASegmentsEndIsArchived`.
