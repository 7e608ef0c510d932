# A running job escaped its quota when projects changed

**How it showed.** An operator moved a researcher to a project with 10 s, and removed her old one. Her running job then booked 6,000 s again and again, and nobody was charged.
A job also went on spending a project that its owner had been taken out of.

**Found by.** A tester, on the running system.

**Cause.** The grid chose a job's project once, and checked membership only at admission. A project that was gone counted as no limit.

**Fix.** From semantics 3 (`FollowsMembership`), each charge chooses anew: the project that the job named, while that exists and has its owner, or else the one that a new job would get.
A window notes who paid for it, so a refund goes there. Otherwise releasing an old window would have made room in the new project.
The choice reads only the job and the quotas, so no fault sways it. `reprise whatif` [follows a job's other payers](whatif-missed-payers.md) too.

**Test.** `internal/core/grid/testdata/payers.txt`. The random lanes of `TestDeletingAFaultChangesNoOutsider` now change memberships too.

**Cost.** A checkpoint has the names of a job's payers, and a byte for each window that another than the first has paid for.

**A second case.** A cell reported a command that never reached its window by the time lost alone, so that refund went to the job's latest payer, and its present period.
It now names the window, whose [bill](lost-time-was-charged.md) says who paid. `TestAStarvedWindowIsRefundedToTheProjectThatPaid` shows that.
