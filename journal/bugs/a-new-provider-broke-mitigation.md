# A new provider broke mitigation on any device

**How it showed.** A mitigated estimate on `get_backend()` worked until a device with a coupling map joined. It then failed with "has no layout".

**Found by.** An independent tester (a model).

**Cause.** Devices that disagree have no common target, so `transpile` gives no layout. The estimator refused such a circuit if *any* device might place it.

**Fix.** It runs on the devices that never place qubits, and is refused only if there is none. The request names the others in `avoid`. `needs` could not say this: a coupled device may have all of a circuit's gates. Naming one device would have lost the queue's choice. A session that is already bound to a coupled device gets an error in place of the outcome.

**Test.** `test_mitigation_on_any_device_avoids_those_that_place_qubits`, and the next.

**Limit.** A backend knows the devices that there were when it was made. One that joins later can get its job, and the Qiskit kit then runs it in place or fails it.
