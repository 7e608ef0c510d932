# Reruns and continuations credited one device with another's results

**How it showed.** Four processes each booked `"quantum"` and returned their device and its counts. `rerun --continue` of the same program named `alpha/q0` four times, and gave processes
each other's outcomes. A plain rerun did the like once the windows' length changed.

**Found by.** A tester of the second release.

**Cause.** Outcomes were matched by what a booking allowed, not by the device that the program was told, and by no process. Every made-up window got the device of the first unused outcome.

**Fix.**
- An outcome answers only in a window of its own device. A made-up window stands for a recorded one, and has its device. If the job lost that window and went on elsewhere, the rerun loses it in the same way.
- From semantics 3 a loan says what each process got in the rerun: each booking's device, and each command's outcome or failure, with the order of their arrival. A process that does the same gets the same.
- A rerun of a continuation keeps that job's loan, so it borrows as the job did.

**Tests.** `TestEachProcessGetsItsOwnDeviceAndOutcome`, `TestAContinuationFollowsAJobFromOneDeviceToAnother`, and `TestAnUnchangedContinuationBorrowsAllThatEachProcessGot` on generated journals.

**Cost.** A rule, four fields of a loan, and their saved form. `--continue` is refused until a cluster follows semantics 3. A changed program may now stop where it used to get another device's outcome.

**What failed.** With devices and processes alone, a third of the generated continuations still differed. A stand-in opens at once, so it ended during a sleep that the job had spent waiting for its window;
the loan now answers a command after that end. And a process that tried a failed command again took another's outcome; the loan now marks where its share ends.

**Found later.** Generated programs with supervisors, children and commands that do not wait showed that a continuation still shifted or swapped outcomes.

| Cause | Now |
|---|---|
| A loan named processes by pid, and children are spawned in another order when nothing waits for a device. | It names them by their parent and their place among its children (`cell.Lineage`). A child with another pid still has another random stream. |
| A command's process and failure were read from its delivery, which one that nobody receives never has. | The cell tells the rerun of each command as it is issued and as it ends. |
| The failure of a command in a refused or pending booking was not taken, and struck the next command. | It is taken when the command is issued. |
| A cancelled or unfinished command had no entry, so it took the next one's outcome, or another process's. | Each has an entry, which for an unfinished one says to run it. A process that has ended borrows from nobody. |
| A release could cancel a borrowed command that the job had seen through. | It waits for what was lent. |

`TestAnEventfulContinuationGivesEachProcessItsOwnOutcomes` shows these, and `TestALoanIsWholeInEveryCheckpoint` that such a loan is saved and restored at every epoch.
A borrowed command whose window was forgotten had no outcome in the log if the job ended in the same instant: `TestABorrowedCommandHasAnOutcomeThoughItsJobEndsAtOnce`.
