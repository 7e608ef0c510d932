# A second backend object ran a wrongly routed circuit

**How it showed.** A circuit was transpiled for one backend object, and run by another for the same device, such as a booking's. Every shot was 0 in place of 1. The first object refused it.

**Found by** an independent tester (a model).

**Cause.** The check asked whether the device has a coupling map, of a description that was loaded only once `target` had been read.

**Fix.** The check reads the description itself. It asks last, so only a circuit that would be refused costs a request.

**Test.** `test_a_routed_circuit_is_refused_by_a_backend_that_has_yet_to_read_its_target`.
