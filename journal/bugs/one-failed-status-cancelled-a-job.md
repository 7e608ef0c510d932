# One failed status call cancelled a sound job

**How it showed.** `backend.status()` raised once while a job ran. The job was cancelled, and submitted again.

**Found by.** An independent tester (a model).

**Cause.** Any failed check takes a device down.

**Fix.** The check asks again for 10 s. Passing the check meanwhile would be wrong: the kit checks after a failed run to learn whether the device is to blame, and a real outage would then fail every queued command.

**Test.** `test_only_a_lasting_failure_to_tell_its_status_takes_a_backend_down`.
