# Replacing disks in turn lost checkpoints

**How it showed.** Each journal node got an empty disk, after `cluster may-stop` and before `cluster wait`. Some packs were then on no replica.
A worker's restart stopped verification for good, though the archive had them.

**Cause.** A replica counted as well once it had the log: half a second after a wipe, with 3 packs of 105. Copies start only from replicas' packs.

**Fix.** A node reports the packs that it has yet to fetch. That is a problem, and `may-stop` waits for it. What its peers fail to send, it
takes from the archive. A pack counts until every peer and the archive have denied having it.

**Tests.** `TestAReplacedDiskIsNotWellUntilItHasItsPacksAndItsCatalog`, `TestPacksThatNoPeerHasComeFromTheArchive`.

**Cost.** Both commands take as long as the copying. A node of an earlier release reports no packs, and is not waited for.

**Open.** If every replica loses a checkpoint at once before it is archived, and the log has been cut up to it, copies still cannot start: they are never
fed from the archive. That is beyond the fault model. `reprise cluster` names it, and a restore cures it.
`TestAClusterOutlivesEveryCopyOfACheckpointThatIsNotArchived` is expected to fail. A checkpoint is archived only with the segment that follows it,
so this needs no outage of the archive, only a short `keep_local` or a disk that is low.
