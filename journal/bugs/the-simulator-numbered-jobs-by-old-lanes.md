# The simulator numbered a schedule's jobs by an old count of lanes

**Found by.** The simulator (seed 940003729), traced by an independent tester (a model).

**How it showed.** The check said that a job's number had been skipped, though the job existed.

**Cause.** It took the count of lanes from the schedule's submission. The grid rightly uses the present count.

**Fix.** The check takes the count from each epoch's seal.

**Tests.** The seed is in `failed_seeds.txt`.
