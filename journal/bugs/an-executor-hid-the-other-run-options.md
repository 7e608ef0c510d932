# An executor hid a forked simulator's other run options

**How it showed.** A provider served `BackendDevice(name, AerSimulator(), noise_model=model, executor=pool)`, and later edited the model. Shots kept the first noise, in silence. The last release follows the edit.

**Found by.** A tester of the fix for [a forked simulator's missed changes](a-forked-simulator-missed-changes.md), on the running system.

**Cause.** The run options were pickled as one, so one that cannot be pickled kept all from being sent.

**Fix.** Each is pickled by itself, as the backend's options are.

**Test.** `test_a_backend_of_the_providers_own_sees_what_its_program_changes`, for `lab/pooled`.

**Cost.** None.
