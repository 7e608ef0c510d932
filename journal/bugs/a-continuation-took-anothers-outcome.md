# A process of a continuation took another's outcome

Semantics 4 ends this bug by [lending exactly](../exact-loans.md). The reverse, below, is now the rule, and is reported as unused outcomes. The page describes semantics 3.

**How it shows.** Two processes run the same command on one device. The rerun stops while the second still waits for its window. In the continuation that opens at once,
so the second takes the outcome that the first had in the rerun, and the first's command runs on the device. No outcome is used twice, or for another command or device.

**Found by.** A review of the code, in one of 2,500 generated continuations.

**Cause.** A command that its process's next entry does not answer takes the first outcome that matched, whoever had it.

**What failed.** A process with no entry left was made to borrow nothing. That fixed this case, but an unchanged program that hands tasks to a pool of workers then ran three of its four
recorded commands again, on real time, and gave another result. Stand-ins open at once, so such tasks change hands in plain use.

**A fix that was undone.** The rerun and the continuation each kept a sum of the messages that a process had taken. An outcome was kept for an owner whose sum was as in the rerun, and a process that had waited for a window, and had the same sum, borrowed nothing.
That mended this case unless the owner still awaited a message, and 400 generated pools still borrowed all. But a tester of the fix found that a task also changes hands by a spawn's arguments or a message's key.
The outcome was then kept for an owner that never asked, so an unchanged program measured a recorded task again, and gave another result. Lending no sums after a rerun that finished left that for any program with one more command.

Arguments and keys could be summed, but the clock cannot. Two processes that take no message can swap tasks by what `now()` says, or by a timeout, and those differ in every continuation. The fault that the sums added was in plain use, and the one that they removed is rare, so they were taken out.
`TestNoOutcomeFollowsATaskThatChangesHands` has the three ways.

**Why no rule decides it at once.** Up to the second's command, this is exactly a pool whose task has gone to another worker: the two differ only in whether the owner asks later.
To hold the command was not built. In a pool the owner may never ask, and whoever hands out the tasks may be waiting for that command, so the hold needs a timeout, which stalls a sound program or trips its own timeouts.

**Tests.** `TestAContinuationGivesNoOutcomeToAProcessThatTheRerunNeverReached` and `TestAContinuationKeepsAnOutcomeForAProcessThatAwaitsAMessage`.

## The reverse: a recorded task is measured again

**How it shows.** A process whose last command failed or had no end in the rerun borrows nothing beyond its own entries, so that it tries that command on the device. If the continuation hands it another's task, it measures that again, and the recorded outcome goes unused.

**Found by.** A tester, on the running system, with a pool that was cancelled while one worker waited.

**What failed.** Without that bar, many seeds of `TestAnUnchangedContinuationBorrowsAllThatEachProcessGot` fail, since such a process takes the outcomes of others.
A bar on only the request that the process sent last passes that test and the one below. But in two seeds of `TestAnEventfulContinuationGivesEachProcessItsOwnOutcomes` a process then gets an outcome other than its own. Neither was kept.

**Test.** `TestAProcessWhoseCommandHadNoEndTakesNoOutcomeOfAnother`.
