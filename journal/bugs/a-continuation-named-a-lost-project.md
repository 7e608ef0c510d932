# A job could not be continued once its project was gone

**How it showed.** `reprise rerun --continue` was refused as `quota` once the job's project had been removed, or had lost its owner. The error said to leave the project out, which that command cannot.
A retry with its request id got `already_exists` if [either job's payer](running-job-escaped-its-quota.md) had changed meanwhile.

**Found by.** A tester of the fix for [`whatif` and payers](whatif-missed-payers.md), on the running system.

**Cause.** The new job named the old one's latest payer, as if its owner had asked for that.

**Fix.** It names that project only while its owner may use it, and otherwise gets the usual one. A retry does not compare the projects, since the request has none.

**Test.** `TestAJobCanBeContinuedAfterItsProjectIsRemoved`.

**Cost.** One more question to the grid.
