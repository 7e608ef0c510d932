# A retry was refused once its job's payer had changed

**How it showed.** A job was submitted with `--project` and a request id. That project was removed, or lost its owner, and the job [paid from another](running-job-escaped-its-quota.md).
The same submission then gets `already_exists`, with "another value of project; use a new request_id". The error names the job. Whoever follows its advice runs the work twice.

**Found by.** A tester of the fix for [`whatif` and payers](whatif-missed-payers.md), on the running system.

**Cause.** The grid writes the present payer into the job's spec, and a retry is compared with that.

**Fix.** A job whose payer changes keeps the project that it named, in `Job.asked_project`, and a retry may name that. Not to compare projects would have taken a changed request for a retry.

**Test.** `TestARetryReturnsAJobWhosePayerHasChanged`.

**Cost.** One more field of the API, which is set only from semantics 3.
