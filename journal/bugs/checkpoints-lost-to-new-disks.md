# Replacing disks in turn lost checkpoints

**How it showed.** Each journal node got an empty disk, after `cluster may-stop` and before `cluster wait`. Some packs were then on no replica.
A worker's restart stopped verification for good, though the archive had them.

**Found by.** The outside checker, on the running system. It showed the case of every copy too, in [the promise check](../promise-check.md).

**Cause.** A replica counted as well once it had the log: half a second after a wipe, with 3 packs of 105. Copies start only from replicas' packs.

**Fix.** A node reports the packs that it has yet to fetch. That is a problem, and `may-stop` waits for it. What its peers fail to send, it
takes from the archive. A pack counts until every peer and the archive have denied having it.

**Tests.** `TestAReplacedDiskIsNotWellUntilItHasItsPacksAndItsCatalog`, `TestPacksThatNoPeerHasComeFromTheArchive`.

**Cost.** Both commands take as long as the copying. A node of an earlier release reports no packs, and is not waited for.

## Every copy lost at once

**How it showed.** With a short `keep_local` or a disk that was low, every replica lost its packs, and no job ran again until a restore.

**Cause.** A log was cut up to the latest checkpoint, which reached the archive only with the segment that follows it. Copies could start from no earlier one.

**Fix.** Before a log is cut, the packs of the latest lasting checkpoints are written to the archive and read back. Their names follow from their bytes, so they need not wait for
their segment. Cutting only up to checkpoints in archived segments would also do, but would keep a low disk waiting for one more segment.

**Test.** `TestAClusterOutlivesEveryCopyOfACheckpointThatIsNotArchived`.

**Cost.** Each replica reads each such pack from the archive once more. A cut waits for that, and for the upload.
