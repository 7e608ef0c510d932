# A finished run kept its device

**How it showed.** If a client stalled or ended just after `backend.run` was accepted, the device stood idle for 30 s while others queued.

**Cause.** The session knew that the batch was its only one, but freed the device only when the client closed it.

**Fix.** It gives its turn back with that batch's last outcome.

**Test.** `test_a_run_frees_its_device_though_its_client_never_closes_the_session`.
