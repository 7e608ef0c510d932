# A sound archive left changes unconfirmed

**How it showed.** Beside a store that answers in 0.2 s, a hold of a job that had waited for 200 others always failed as unconfirmed, and so did a bystander's unshare. Two of twelve revocations failed too.

**Found by.** An independent tester (a model). [An earlier fix](an-unshare-did-not-say-that-it-was-unarchived.md) caused it.

**Cause.** That fix took 5 s of waiting for an outage. But a hold posts a notice for each job, ten at a time, and again at each repeat, and every request waited for all of them. A revocation waited behind a check of 32 older notices, one after another.

**Fix.** A request waits for its own notices only, and for as long as the archive takes any. Notices are written, read and checked up to 64 at a time. Half of each batch is the newest, so a small change passes a large one. A node queues no notice that waits, or that it has just posted.

A longer fixed wait was rejected: some study is always larger, and an outage would be told later.

**Tests.** `TestNoticesAreAwaitedWhileTheArchiveTakesThemAndArePostedOnce`, `TestARevocationWaitsWhileTheArchiveMakesProgress` and `TestNoticesAreWrittenReadAndMendedSideBySide`.

**Cost.** A node remembers up to 131,072 posted notices, until it has had none for ten minutes. If the store loses one of those, a repeat at that node does not write it again. A client's own time limit still ends its wait for a very large study; the node goes on, and a repeat waits for the rest.
