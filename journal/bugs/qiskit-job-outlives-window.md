# A Qiskit job ran on in other jobs' windows

- **Showed.** After one failed `job.status()`, the job was never cancelled, and the next started beside it.
- **Found by.** A tester of the second release.
- **Cause.** The error ended the wait.
- **Fix.** Polling and cancelling go on through errors, until the job is known to have ended.
- **Test.** `test_a_backends_job_keeps_its_device_through_failed_requests`.
- **Cost and limits.** A backend that never answers again keeps its device down.
