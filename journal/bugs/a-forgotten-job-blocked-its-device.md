# A job that the vendor had forgotten blocked its device

**How it showed.** The Qiskit kit was killed during a vendor's job, and restarted. The vendor denied that job in unusual words. For an hour every command failed as too long for its window, while the device was shown as up.

**Found by.** An independent tester (a model).

**Cause.** The kit forgot a job only if the error's text matched a pattern, and it asked inside each command.

**Fix.** No text is read. A vendor that fails to find the job for 10 s on end has forgotten it, unless the error's class or HTTP status shows that the request was lost, not authorised or put off.
The kit first asks in the device's check, so meanwhile the device is down, with that reason. It still cancels only when it is given a command, since a standby that loses calls `check` too.

**Tests.** `test_a_job_that_a_crash_has_left_is_forgotten_only_if_it_is_gone`, `test_a_job_is_not_forgotten_for_an_error_that_passes`, `test_a_job_that_a_crash_has_left_ends_before_the_next_starts`.

**Cost.** If a library hides an outage in a plain exception, and that outage lasts 10 s just after a crash while the backend's status is fine, the old job is not cancelled. `stops_within` still holds.
