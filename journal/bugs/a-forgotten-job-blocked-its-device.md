# A job that the vendor had forgotten blocked its device

**How it showed.** The Qiskit kit was killed during a vendor's job, and restarted. The vendor denied that job in unusual words. For an hour every command failed as too long for its window, while the device was shown as up.

**Found by.** An independent tester (a model).

**Cause.** The kit forgot a job only if the error's text matched a pattern, and it asked inside each command.

**Fix.** No text is read. A job is gone if the error's class or HTTP status says so, or if it began over an hour ago. Any other error is doubt.
The kit first asks in the device's check, so meanwhile the device is down, with that reason. It still cancels only when it is given a command, since a standby that loses calls `check` too.

**A first fix was worse.** It took any plain error that lasted 10 s for a denial. An independent tester (a model) had a library word a short outage so, and the next job started beside the old one. A device that is down costs only time. [A limit of 30 s](one-throttled-request-let-two-jobs-overlap.md) failed likewise.

**Tests.** `test_a_job_that_a_crash_has_left_is_forgotten_only_if_it_is_gone`, `test_a_job_is_not_forgotten_for_an_error_that_passes`, `test_a_job_that_a_crash_has_left_ends_before_the_next_starts`.

**Cost.** If a vendor denies a recent job by a plain exception, the device is down for the rest of that hour, or until the provider deletes the note. A job that began over an hour ago is not cancelled if its vendor cannot be asked.
