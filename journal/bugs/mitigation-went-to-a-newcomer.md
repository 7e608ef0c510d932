# Mitigation went to a device that had just joined

**How it showed.** A device with a coupling map joined after `get_backend()`. It was sent a mitigated circuit without a layout, which failed there.

**Found by.** An independent tester (a model).

**Cause.** The backend avoided only the devices that it had listed when it was made.

**Fix.** Each such run lists the devices again.

**Test.** `test_so_does_a_backend_that_was_made_before_one_joined`.

**Cost.** One more request for each such run.

**What is left.** A device that joins while the run waits in the queue is not avoided. Naming the devices that may serve would end that, but a booking can only name those to avoid.
