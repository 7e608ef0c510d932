# A channel was closed after its modules

**How it showed.** A script that ended with an exception printed a second one: a `TypeError` in `Channel.close`.

**Found by.** An outside checker (written by a model).

**Cause.** The traceback kept a session alive until the interpreter had emptied the modules. Its finaliser then called names that were `None`.

**Fix.** The finaliser does nothing once the interpreter is exiting, which closes the stream anyway.

**Test.** `test_a_session_that_is_left_open_ends_its_process_with_no_error_of_its_own`.
