# A script's values named `session` were dropped

**How it showed.** Exports and `job.telemetry()` lacked them, and `diff` found no difference in them.

**Found by.** An independent tester (a model).

**Cause.** A script's sessions log their windows under that name, and readers told the two apart by name alone.

**Fix.** They go by the process too. A script's values come from process 0, and each session has another.

**Rejected.** Moving the sessions' telemetry under `script.`, or having `emit` refuse the name. Neither brings back the values of stored jobs, and the second breaks scripts that work.

**Test.** `test_a_value_follows_its_own_outcome_and_may_have_any_name`.
