# Crossings fill the workers

**How it showed.** Workers of 1 GiB died when 200 jobs returned 4 MB at the same time, and when a lane came back after 200 s without a
majority. They died again after a restart.

**Cause.** A copy keeps each crossing until it is settled, in no account. The bounds were for each shard, and only made a cell wait after it
had sent. Each checkpoint copied the outbox. And a copy that catches up reads markers that call little settled, so it kept all that it sent
in case a checkpoint lay ahead.

**Fix.** One account for the worker (`budget.Purse`): a quarter of the cells' share holds crossings, and bodies beyond that lie on the disk.
Those travel to their lanes a few at a time, in each cell's order, and a lane that is down holds up no other. A large outbox is saved to a file
and restored from one. If even the entries take twice the account, the cells that send more than the average wait.

The inputs that pile up behind waiting cells had a bound for each copy too, and were most of a worker's heap while it caught up. Beyond 4 MiB
for each copy, they now have half of the cells' share between them.

Under semantics 3, copies compare an outbox by the sum of its marks. So a copy that holds 64 MiB of crossings that have arrived forgets them,
and compares the next checkpoint without keeping it. Under earlier semantics it keeps them on the disk, with about 200 bytes each in memory.

With a full disk too, a crossing is forgotten as soon as it has arrived, and cells wait to grow while half of their share is on its way. That also needs semantics 3.

**Tests.** `TestResultsThatComeTogetherWaitOnTheDiskAndLeaveInOrder`, `TestACopyThatCatchesUpForgetsWhatHasArrivedAndStillAgrees`,
`TestManySmallSendersWaitOnceTheWorkerIsOverdrawn`, `TestWithAFullDiskCellsWaitUntilTheirResultsHaveArrived`,
`TestCopiesWhoseCellsWaitShareOneBoundOnTheirInputs`, and under a cap,
`TestBurstsOfArgumentsAndResultsKillNoNodeAlsoAfterARestart`.

**Cost.** A shard may skip one checkpoint after an outage, or while its worker's disk is full.

**Open** under semantics 1 and 2, whose copies must hash every byte of an outbox in order. With a full disk, one epoch's results stay in memory
(`TestWithAFullDiskResultsStayWithinTheBudgetUnderEarlierSemantics`), and a copy that catches up keeps an entry for each crossing
(`TestACopyThatCatchesUpKeepsFewCrossingsUnderEarlierSemantics`). Both tests are expected to fail.
