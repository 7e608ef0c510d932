# Why named a script's previous outcome

**How it showed.** In a plain loop of `run` and `emit`, `why` led 31 of 40 values to the outcome before theirs.

**Found by.** An independent tester (a model).

**Cause.** The search for the last outcome began one epoch before the value, and a script mostly answers within the epoch.

**Fix.** It begins at the record before the value.

**Test.** `test_a_value_follows_its_own_outcome_and_may_have_any_name`.
