# New work waited for the archive

**How it showed.** With the archive away, a submission with a new request id was refused, no job could be listed, and a new job's log hung. That came after a restored cluster's early restart, and after each replica had been replaced during the outage.

**Found by.** A tester, on the running system. The author of the fix found the last cause, while testing it.

**Cause.** No replica had an index or a catalog that it could go on from.

- A restore left both to be built from the old archive, and an index that was taken from an archive read its last segment from there at each start.
- A move asked only whether the new replica had the log, and the old one then deleted both.
- The catalog derived its last epoch again at each start, from the checkpoint before. With a short `keep_local` or a low disk, the log also let go of epochs that the catalog had not saved.

**Fix.** A restore writes both, and an index keeps the last file that it imports. The catalog checks its last epoch by the time of the seal, and saves after deriving and before lane 0 is compacted. A replica that is up leaves a lane only once those that stay have the lane's history. A lane's only replica leaves only while it can read the archive. `may-stop` objects to the last replica that has the history. A catalog that is not whole still answers nothing, so no request id passes for new.

**Tests.** `TestARestoredClusterTakesNewWorkWithoutTheOldArchive`, `TestANewReplicaKeepsWhatItGoesOnFrom`, `TestALaneKeepsItsHistoryWhileTheArchiveIsDown`, `TestAReplicaStaysUntilTheOthersHaveTheHistory` and `TestTheLastReplicaWithTheHistoryMayNotStop`.

**Cost.** A restore catalogues for up to a minute on each replica of lane 0. The node does the rest of a longer history, and needs the old archive until then. A second move of a lane waits for the first newcomer's catalog, and so for the archive; a replica that is stopped can always be replaced. A lane's only replica reads the archive every second if there are other journal nodes. `LocalReplica` has two more fields, and nodes of earlier releases count as having the history.

**Not done.** A new replica could fetch both from its peers. That takes a protocol for the catalog's files, and would only let more moves finish during an outage.
