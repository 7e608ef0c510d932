# A recovery that was repeated without an archive had the first one's number

**How it showed.** A cluster without an archive accepted a loss from a stale disk, and a Python client started job 22. The operator then wiped the journal nodes, and accepted the loss again from a better disk, which had no part in the first recovery.
Both had `Reprise-Recovery: 1`. The client's `cancel()` cancelled another's job 22, and only then raised `data_loss`. That showed in two runs of two.

Workers and agents that ran on through the second recovery, though the steps say to stop them, did not start afresh. If the same node made both plans, they exited.
If a node with a lower number made the second, they refused every journal node.

**Found by.** A tester of the fix for [a lost node that returns](a-lost-node-that-returns-first-misleads-workers.md), on the running system.

**Cause.** The number was the plan's era. A plan takes that from the disks that it surveys and from the archive, and none of those knew of the first recovery. The two topologies could have one version too.

**Fix.** A plan's topology has the planner's time in milliseconds as its version, or 10,000 more than any that it knows if that is later. That version is the recovery's number, for clients and in introductions. It needs no witness.
A node also refuses, with `unavailable`, a request that names a later recovery than its own. So a client is safe even if the second planner's clock reads earlier than the first's did.

**Tests.** `TestARecoveryThatIsRepeatedWithoutAnArchiveHasANumberOfItsOwn` and `TestAClientIsNotServedByANodeWithAnEarlierRecovery`. It was also run on real processes, with workers and an agent left running: without an archive,
with one, and with a return to it, each through a restart, a failover and a replay.

**Cost.** `Kept` has a new field. After a recovery, `reprise cluster` shows a topology of 13 digits. A node that has yet to hear of a recovery serves no client that has, so that tries the next.

**A journal node of the first recovery.** By reading, the two may still share their terms, and Raft could then take that node's log for the start of the second's. In four runs the terms happened to differ, or its log was the longer, and it stopped.
Now a node with entries stops as soon as it hears of a later topology that has no record of its own last recovery. `TestANodeOfARecoveryThatWasRepeatedWithoutItStops` shows it.

**A return to the archive.** A tester of this fix found that a plan did not read the version of the last return, which no segment may hold yet. If that planner's clock was ahead, the next recovery had a lower number
even with the archive, so clients were refused and workers ran on. The era had ordered those two. A plan now leaps that version too. `TestARecoveryComesAfterTheLastReturnToTheArchiveWhateverTheClocks` shows it.
It was seen, and the fix tried, on real processes, with the first planner built to add an hour, since `--skew-clock-by` does not reach a plan.

**Still open.** If the second planner's clock does read earlier, and nothing that it can ask knows of the first, clients must be opened anew, and workers and agents started with empty folders. No journal node of the first may return then, since its topology would pass for the later, and the sound nodes would stop. So their error leaves it to the operator which side to empty; they run again once that node is stopped and emptied. Nothing else can order the two.
Workers that ran on are heard as if nothing had happened, and on real processes they gave a job a wrong result. `TestAWorkerIsNotHeardAfterARecoveryThatWasRepeatedOnAnEarlierClock` is expected to fail.
The two may still share an era, which [ends the archive](a-repeated-recovery-ends-the-archive.md).

**What the fix made worse there.** The second recovery now passes for the earlier one. So a journal node of the first that returns stops the sound nodes, where before it stopped itself in the four runs above.
Workers that ran on can give wrong results, where before they were seen to exit or to refuse every journal node. Clients of the first are refused until they are opened anew. And if the second's era happens to be the higher, that no longer orders the two.

**Why the fix stays.** The old bug needed no wrong clock and no missed step, and it cancelled another's job. What is left needs a number that is behind the first's: a clock that has gone back, or a repeat within seconds of several
recoveries in quick succession. A wrong result also needs workers that were not emptied, as the guide says to. The other harms are a refusal or a stop with an error.

**Rejected.** The time in the era itself: one return to the archive leaves room for only 65,536 eras. Asking the workers: a plan is made before the node has links to them, and they may be down or empty.
