# Crossings fill the workers

**How it showed.** Workers of 1 GiB died when 200 jobs returned 4 MB at the same time, and when a lane came back after 200 s without a
majority. They died again after a restart.

**Found by.** A tester of the second release, on the running system.

**Cause.** A copy keeps each crossing until it is settled, in no account. The bounds were for each shard, and only made a cell wait after it
had sent. Each checkpoint copied the outbox. And a copy that catches up reads markers that call little settled, so it kept all that it sent
in case a checkpoint lay ahead.

**Fix.** One account for the worker (`budget.Purse`): a quarter of the cells' share holds crossings, and bodies beyond that lie on the disk.
Those travel to their lanes a few at a time, in each cell's order, and a lane that is down holds up no other. A large outbox is saved to a file
and restored from one. If even the entries take twice the account, the cells that send more than the average wait.

The inputs that pile up behind waiting cells had a bound for each copy too, and were most of a worker's heap while it caught up. Beyond 4 MiB
for each copy, they now have half of the cells' share between them.

Under semantics 3, copies compare an outbox by the sum of its marks. So a copy that holds 64 MiB of crossings that have arrived forgets them,
and compares the next checkpoint without keeping it. Under earlier semantics copies hash every byte of an outbox in order. There an overdrawn
worker writes such crossings to the disk whole, in sorted runs, and a checkpoint merges those.

With a full disk too, a crossing is forgotten as soon as it has arrived, and while half of the cells' share is on its way, they wait to grow or to send more.
At first they only waited to grow, and the simulator's bursts found that a small cell could still send without a bound.
Under earlier semantics a crossing is forgotten only if the worker is in danger. If a checkpoint then needs it, the copy has no digest to give. It names the problem, and starts again after 5 s.

**Tests.** `TestResultsThatComeTogetherWaitOnTheDiskAndLeaveInOrder`, `TestACopyThatCatchesUpForgetsWhatHasArrivedAndStillAgrees`,
`TestManySmallSendersWaitOnceTheWorkerIsOverdrawn`, `TestWithAFullDiskCellsWaitUntilTheirResultsHaveArrived`,
`TestCopiesWhoseCellsWaitShareOneBoundOnTheirInputs`, `TestWorkersStayWithinTheirMemoryWhileNoLaneTakesABurst`, for earlier semantics
`TestWithAFullDiskResultsStayWithinTheBudgetUnderEarlierSemantics`, `TestACopyThatCatchesUpKeepsFewCrossingsUnderEarlierSemantics`,
`TestCrossingsThatWentToTheDiskWholeAreSavedAsIfTheyHadNot` and `TestACopyThatHadToForgetWhatItMustHashReportsNoDigest`, and under a cap,
`TestBurstsOfArgumentsAndResultsKillNoNodeAlsoAfterARestart`.

**On real processes.** The original case needs over 18 GB of disk, so we ran a smaller one, with five journal nodes and two workers of 1 GiB, capped at 1,365 MiB. One of two lanes lacked its majority for at least 33 s, while 64 parts had 768 MB to send each other.
It passes if no node dies, verification catches up, and every job succeeds with all its messages in order.

| Build | The senders' lane | Largest worker | Verdict |
|---|---|---|---|
| The second release | Is down | 1,058 MiB | Both workers died 19 s after the lane's return, so the smaller case reaches the bug |
| With the gate | Is down | 446 MiB | Passed |
| With the gate | Stays up | 487 MiB | Passed |

**Cost.** A shard may skip one checkpoint after an outage, or while its worker's disk is full. While a full disk jams a worker, each cell has one step's crossings on their way at a time.
Under semantics 1 and 2, a checkpoint whose crossings fit neither in memory nor on the disk stops that copy until there is room.
