# `whatif` misjudged jobs whose project had changed

**How it showed.** It reported a breach for a job that shared a quota with one in the fault's scope, in two ways. That one had left the project before the replay's checkpoint, and released a window that
it had paid for. Or it would have joined the project and booked there, had the fault not ended it. It also excused the jobs of every project that one had ever paid from, though nothing was left to refund.

**Found by.** A tester of the fix for [quotas that a running job escaped](running-job-escaped-its-quota.md), on the running system. The needless excuse was found by reading.

**Cause.** It listed a job's projects as the actual run showed them, from the checkpoint on.

**Fix.** When a job is reached, the grid says which projects have paid for the windows that it holds. Those count, and each project that it has from then on, in either run.

**Test.** `TestAQuotaIsAnExposurePathWhileItPaysForAWindow`.
