# A process of a continuation could take another's outcome (partly open)

**How it showed.** Two processes run the same command on one device. The rerun stops while the second still waits for its window. In the continuation that opens at once,
so the second takes the outcome that the first had in the rerun, and the first's command runs on the device. No outcome is used twice, or for another command or device.

**Found by.** A review of the code, in one of 2,500 generated continuations.

**Cause.** A command that its process's next entry did not answer took the first outcome that matched, whoever had it.

**What failed.** A process with no entry left was made to borrow nothing. That fixed this case, but an unchanged program that hands tasks to a pool of workers then ran three of its four
recorded commands again, on real time, and gave another result. Stand-ins open at once, so such tasks change hands in plain use. `TestAContinuationBorrowsForTasksThatChangeHands` holds that case.

**Fix.** A task mostly changes hands by a message. So in semantics 3 the rerun and the continuation both keep a sum of the messages that each process has taken, and the loan of a rerun that did not finish has its sums. A process with no entry left:

- passes over an outcome whose owner has taken just the messages that it had when it sent that command, since the owner will ask for it;
- borrows nothing, if it had an unused window when the rerun ended, and has taken just the messages that it had then.

**Tests.** `TestAContinuationGivesNoOutcomeToAProcessThatTheRerunNeverReached`. Of 400 generated pools of workers, each unchanged program still borrowed all of its loan.

**Cost.** With three more tasks, three of those pools ran two to four more commands on the device than before: their tasks were alike, and a worker that had waited with one in the rerun now ran it.
Nine bytes in each entry of a loan, and one entry for each such waiting process.

**What the fix broke.** A tester found that a task can also change hands by a spawn's arguments or a message's key, which the sums leave out. An unchanged program that had succeeded then measured a recorded task again.
So a rerun that finishes now lends no sums (`TestAFinishedRerunLendsForATaskThatIsSpawnedInAnotherOrder`). After one that did not, such a task is still measured again while the outcome's first owner lives, which it was not before the fix.
`TestAStoppedRerunLendsForATaskThatIsSpawnedInAnotherOrder` is expected to fail. The sums would have to cover the arguments and keys, which was not tried.

**Open.** If the owner still awaits a message, and the other has had one that it never had in the rerun, the other takes the outcome. Up to that command, this is exactly a pool whose task has gone to another worker:
the two differ only in what the owner is sent later. So any rule that decides at once gets one of them wrong.
To hold the command was not built. In a pool the owner may never ask, and whoever hands out the tasks may be waiting for that command, so the hold needs a timeout, which stalls a sound program or trips its own timeouts.
`TestAContinuationKeepsAnOutcomeForAProcessThatAwaitsAMessage` is expected to fail.

Older than the fix, and also open: a worker whose command had no end in the rerun borrows nothing. If it is handed another's task, it measures that again. No test shows this yet.
