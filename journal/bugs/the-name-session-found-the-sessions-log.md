# The name `session` found the sessions' log

**How it showed.** For a script that emitted values as `session`, `why --name session` explained a line of its sessions' own log, and `job.telemetry("session")` mixed the two.

**Found by.** An independent tester (a model).

**Cause.** Both have that name, and look-ups by name did not ask whose a value is.

**Fix.** The name means the script's own values if it has any, and otherwise the sessions' log, as the manual says. `logs` has both.

**Test.** `test_a_value_follows_its_own_outcome_and_may_have_any_name`

**Cost and limits.** An export by that name reads a script's log twice.
