# A backend that was forked by default missed its provider's changes

**How it showed.** Equipment that extended `GenericBackendV2` for its target kept its first calibration. A plain `AerSimulator` kept its first noise model after `set_options`. Both gave wrong shots in silence, and both work with the last release.

**Found by.** The author of the fix for [a backend that was forked unasked](a-backend-forked-unasked.md) suspected the first. A tester of that fix showed both, on the running system.

**Cause.** Both ran in a process that was forked at `serve`.

**Fix.** Only Qiskit's own classes are isolated by default, and only in a plain `BackendDevice`. Such a backend is pickled whole, with the device's run options, for each command, and its process takes the copy if that has changed.
While it cannot be pickled, or has been replaced by a backend of the provider's own, its commands run in the provider's process, as in the last release.
With `isolated=True` every command stays in the fork. A backend that cannot be sent whole is then sent each option that can be pickled. If it is replaced by another such, commands fail (`test_a_backend_that_its_process_cannot_follow_runs_nothing`).

**Tests.** `test_a_backend_of_the_providers_own_sees_what_its_program_changes`, `test_a_simulator_that_is_isolated_by_default_can_be_replaced`, `test_a_simulator_that_is_isolated_by_default_follows_every_change`, `test_a_simulator_that_is_sent_whole_stays_isolated`.

**Cost.** A subclass of Aer, or an Aer with an option that cannot be pickled such as an executor, holds up the provider's other devices unless it is served with `isolated=True`.
Pickling takes each command 1 ms for a plain simulator, 6 ms for a fake backend of 27 qubits and 24 ms for Aer with the noise of 5, in one run each. It grows with the noise model, which a fake backend also holds if the provider has run it before serving. After a change, the backend prepares itself again.

**What failed.** At first only options were sent. That missed a changed target, an option that cannot be pickled, and a new `backend` on the device.
