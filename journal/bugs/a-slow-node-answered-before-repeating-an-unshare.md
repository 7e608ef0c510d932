# A slow node answered before it had repeated a lost unshare

- **Showed.** After a recovery, a node held its answers for 2 s while it read the archive's notices of amendments. If that took longer, or the archive was away, a reader who had been unshared saw the job again.
- **Found by.** An independent tester (a model).
- **Cause.** The wait was for a time, and ended the same way whether or not the node knew.
- **Fix.** One rule: an answer that names a job *in doubt* waits, and after 2 s is refused as unavailable. All inherited jobs are in doubt at first, and only the noticed ones once the notices are read. While the archive is away, owners and operators are served, and only those who see a job by its sharing are kept out. New jobs are never in doubt. A node notes on its disk that its lineage has heeded the notices, so later starts do not need the archive. Earlier releases ignore that file.
- **A wrong turn.** The doubt first ended when the remembered jobs had followed the feed to the present epoch. The feed has no update for an epoch in which no job changed, so on an idle cluster it never ended.
- **Test.** `TestWhoMayHaveBeenUnsharedIsKeptOutUntilTheNoticesAreRead`.
- **Cost.** After a recovery with the archive away, readers of older shared jobs wait for its return.
- **Limit.** While the archive is away, an owner or operator can see a job without its lost hold or unshare. Both are made again once it is back.
