# The benchmark's containment check grew as the square of the load

**How it showed.** At ten times `corvane`, the fourth check had not finished after two minutes on one core, with the cluster idle.

**Found by.** A run on separate machines.

**Cause.** An outage reaches thousands of jobs in records of their own. For each, the check worked out anew all the jobs that the fault may name, from every live job and window.

**Fix.** It asks the same question of that job, and of the one through which it was reached. [The times](../bench.md#the-checks-at-ten-times-the-load).

**Tests.** `TestAJobThatAFaultReachesLateCostsNoMoreAtTenTimesTheLoad`, and `TestAJobThatAFaultReachesLateIsJudgedByTheSameRules`, which compares the two ways on 5,000 pairs of jobs.
