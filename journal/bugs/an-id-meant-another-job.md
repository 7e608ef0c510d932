# After a recovery, an id meant another job

**How it showed.** A recovery or a restore gave up the end of the journal, and the grid numbered new jobs from where that left it. A researcher who asked for a lost job by its id got another one.

**Fix.** From semantics 4 the `Loss` input carries a random draw, and the ids of jobs and faults leap by 10⁹ to 10¹¹. The leap comes before the admissions of its epoch, since the lost stretch may have numbered those differently.

**Why random.** Two restores from one archive would make the same fixed leap. With random ones, histories of a million jobs each share an id once in 50,000 cases.

**Why that length.** It must pass all the ids of the lost stretch, and nobody knows their number. A job's id has 46 bits, which a JavaScript number holds exactly.
Those last for about 900 leaps of full length. After that, each takes at most a 256th of what is left.

**Tests.** `TestJobIDsLeapAfterALoss`, `TestFaultIDsLeapAfterALoss` and `TestLeapsNeverUseUpTheIDs`.
