# A process of a continuation can take another's outcome (open)

**How it shows.** Two processes run the same command on one device. The rerun stops while the second still waits for its window. In the continuation that opens at once,
so the second takes the outcome that the first had in the rerun, and the first's command runs on the device. No outcome is used twice, or for another command or device.

**Found by.** A review of the code, in one of 2,500 generated continuations.

**Cause.** A command that its process's next entry does not answer takes the first outcome that matches, whoever had it.

**What failed.** A process with no entry left was made to borrow nothing. That fixed this case, but an unchanged program that hands tasks to a pool of workers then ran three of its four
recorded commands again, on real time, and gave another result. Stand-ins open at once, so such tasks change hands in plain use. `TestAContinuationBorrowsForTasksThatChangeHands` holds that case.

When the command comes, the two cases look the same: a process without entries asks for the next outcome of a live one. They differ in whether the owner asks for it later.
A fix would have to hold the command until the owner has asked, done something else or ended, and the owner may be waiting for that command. That was not tried.

**Test.** `TestAContinuationGivesNoOutcomeToAProcessThatTheRerunNeverReached`, expected to fail.
