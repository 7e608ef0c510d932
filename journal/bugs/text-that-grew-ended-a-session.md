# A command that grew in a session ended it

**How it showed.** A program with 4 MB of DEL bytes passed the client's limit, and its session failed with all its other commands. So did a label of 1 MB.

**Found by.** A tester, on the running system.

**Cause.** The session writes DEL in six bytes, and a float from a million on in up to four more than Python does.

**Fix.** The client measures a command as the session will write it, and refuses one over the limit.

**Test.** `test_text_that_grows_in_the_session_does_not_end_it`.

**Cost.** None.
