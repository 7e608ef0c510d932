# A failed status request kept a device down

**How it showed.** If a Qiskit job's state could not be read, its device stayed down until the provider restarted, though the result could be fetched.

**Found by.** A second reader (a model) of [the proof for a silent backend](../limits-of-connectors.md#a-backend-that-never-answers).

**Cause.** The kit asked only for the state.

**Fix.** After ten failures in a row it also asks for the result, on another thread. A result frees the device.

**Test.** `test_a_job_whose_state_cannot_be_read_ends_with_its_result`.

**Limit.** An exception in place of the result does not show that the job has ended, so the device then stays down.
