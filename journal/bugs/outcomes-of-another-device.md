# Reruns and continuations credited one device with another's results

**How it showed.** Four processes each booked `"quantum"` and returned their device and its counts. `rerun --continue` of the same program named `alpha/q0` four times, and gave processes
each other's outcomes. A plain rerun did the like once the windows' length changed.

**Cause.** Outcomes were matched by what a booking allowed, not by the device that the program was told, and by no process. Every made-up window got the device of the first unused outcome.

**Fix.**
- An outcome answers only in a window of its own device. A made-up window stands for a recorded one, and has its device. If the job lost that window and went on elsewhere, the rerun loses it in the same way.
- From semantics 3 a loan says what each process got in the rerun: each booking's device, and each command's outcome or failure, with the order of their arrival. A process that does the same gets the same.
- A rerun of a continuation keeps that job's loan, so it borrows as the job did.

**Tests.** `TestEachProcessGetsItsOwnDeviceAndOutcome`, `TestAContinuationFollowsAJobFromOneDeviceToAnother`, and `TestAnUnchangedContinuationBorrowsAllThatEachProcessGot` on generated journals.

**Cost.** A rule, four fields of a loan, and their saved form. `--continue` is refused until a cluster follows semantics 3. A changed program may now stop where it used to get another device's outcome.

**What failed.** With devices and processes alone, a third of the generated continuations still differed. A stand-in opens at once, so it ended during a sleep that the job had spent waiting for its window;
the loan now answers a command after that end. And a process that tried a failed command again took another's outcome; the loan now marks where its share ends.
