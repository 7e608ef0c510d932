# A retrieved result was named after another device

**How it showed.** A job of alpha/q0 that was retrieved through the backend of beta/q1 had the `backend_name` `reprise:beta/q1`. The last release does so too.

**Found by.** The author of the fix for [a backend that ran on another device](backend-ran-on-another-device.md). A tester showed it on the running system.

**Cause.** The result took the name of whichever backend read it.

**Fix.** If that name is not true of the outcomes, it takes that of their device, or `reprise:quantum` if they have several.

**Test.** `test_a_retrieved_result_is_named_after_the_device_that_ran_it`.

**Cost.** None.
