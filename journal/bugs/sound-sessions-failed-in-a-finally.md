# Sound sessions failed in a `finally`

**How it showed.** A session failed when the generator that held it was left early, or when all of it ran inside a `finally`. This was never released.

**Found by.** An independent tester (a model).

**Cause.** `close()` logged any exception that had led to a `finally`.

**Fix.** It passes over `GeneratorExit`, and over an exception that was under way when the session began.

**Test.** `test_a_generator_that_is_left_early_does_not_fail_its_session` and `test_an_exception_that_is_older_than_a_session_does_not_fail_it`.
