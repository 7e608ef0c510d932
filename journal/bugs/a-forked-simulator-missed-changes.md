# A backend that was forked by default missed its provider's changes

**How it showed.** Equipment that extended `GenericBackendV2` for its target kept its first calibration. A plain `AerSimulator` kept its first noise model after `set_options`. Both gave wrong shots in silence, and both work with the last release.

**Found by.** The author of the fix for [a backend that was forked unasked](a-backend-forked-unasked.md) suspected the first. A tester of that fix showed both, on the running system.

**Cause.** Both ran in a process that was forked at `serve`.

**Fix.** Only Qiskit's own classes are isolated by default, and only in a plain `BackendDevice`. An isolated backend is sent its options, and the device's run options, with each command.

**Test.** `test_a_backend_of_the_providers_own_sees_what_its_program_changes`, for `lab/derived`, `lab/drifting` and `lab/edited`.

**Cost.** A subclass of Aer holds up the provider's other devices, as in the last release, unless it is served with `isolated=True`. Options are pickled for each command: 0.1 ms without noise, and 0.1 s for the noise model of 27 qubits, in one run each.

**Open.** An isolated backend still misses other changes: to its target, to an option that cannot be pickled, or a new `backend` on its device. A provider who makes those passes `isolated=False`. To send the whole backend each time would need it to be picklable, and would lose what it has prepared. `test_a_simulator_that_is_isolated_by_default_can_be_replaced` is expected to fail.
