# Two runs of one lineage were joined in the archive

**How it showed.** Folders were put back, and started without a recovery. The archive then had some lanes or segments of each run, and a restore gave inputs that did not lead to its hashes.
After a recovery from the second run, a restore of the new lineage could also return the first.

**Found by.** [The generator](../lineage-generator.md): in 2 of 2,500 seeds, and after a first fix, in 19 of 10,000.

**Cause.** Only the times of seals told runs apart. But a lane takes inputs after its last seal, and a data lane that was behind takes them for epochs that both runs have sealed.

**Fix.** Bytes and hashes decide.

- Before an upload, a replica compares the end of the segment before with its log.
- An archive ends at the last epoch whose seals all lanes share, and whose hash follows from their digests.
- A young lineage is read as its parent's archive only if the recovered log has that archive's last hash.

**Cost.** Each upload reads one more frame of up to 4 MiB, and so may each lane when an archive is opened by itself.

**Test.** `TestARunDoesNotGoOnFromAnothersSegmentWithTheSameSummary`, and the generator.
