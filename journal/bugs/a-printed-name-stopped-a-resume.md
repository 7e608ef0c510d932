# A name that a step printed stopped its resume

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A step printed the run's `uuid4` and returned a reading. The resume ran it again, and stopped at the other reading.
- **Cause.** Every variable that a step reads was compared.
- **Fix.** One that the source only prints or logs is not, except for a helper's call.
- **Test.** `test_a_step_that_tells_a_name_which_does_not_repeat_is_skipped`
- **Limit.** A step that uses it otherwise still runs again, as its result may depend on it.
