# A retry is refused once its job's payer has changed

**How it shows.** A job was submitted with `--project` and a request id. That project was removed, or lost its owner, and the job [paid from another](running-job-escaped-its-quota.md).
The same submission then gets `already_exists`, with "another value of project; use a new request_id". The error names the job. Whoever follows its advice runs the work twice.

**Found by.** A tester of the fix for [`whatif` and payers](whatif-missed-payers.md), on the running system.

**Cause.** The grid writes the present payer into the job's spec, and a retry is compared with that.

**Open.** A job's record would have to keep the project that was asked for. Not to compare projects would take a changed request for a retry.

**Test.** `TestARetryReturnsAJobWhosePayerHasChanged` is expected to fail.
