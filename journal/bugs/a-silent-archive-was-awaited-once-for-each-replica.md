# A silent archive was awaited once for each replica

**How it showed.** While S3 was silent, a replay of an old job took 15 to 30 s to fail, where one request waits 5 s.

**Found by.** An independent tester (a model).

**Cause.** A read asked a lane's replicas in turn, and each waited for the archive by itself. For a hung folder, each waited 20 s.

**Fix.** Once one replica cannot read the archive, all others are asked at once. The first to begin an answer is then read as usual, since it may hold that history itself, or have a better way to the store.
A read that somebody awaits gives a folder 5 s, as it does a bucket. The archive's own work still gives it 20 s, which a server that takes one request at a time may need.

Giving up after the first replica would fail reads that another can serve. Asking all whenever one is slow would multiply the work of an overloaded cluster.

**Tests.** `TestReplicasWaitForASilentArchiveTogether`, `TestAnAwaitedReadGivesUpOnAFolderAsSoonAsOnABucket`, `TestAFolderThatHangsForADayHoldsFewThreadsAndIsFoundWhenRemounted`.

**Cost and limit.** A read fails after two waits, 10 s, with any number of replicas. A folder that answers nothing for that long fails such reads, even if it is only busy.
