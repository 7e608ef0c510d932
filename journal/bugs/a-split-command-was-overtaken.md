# A command that a session split was overtaken

**How it showed.** Of "field on", a long measurement and "field off", the measurement ran last. All three were `ok`.

**Found by.** An independent tester (a model).

**Cause.** The session sent up to 256 commands at once. A device ran the later ones after it had refused or failed one, and the session repeated that one afterwards.

**Fix.** A session has one piece under way at a time. That holds for every cause of a repeat, and with any agent.

**Test.** `test_no_command_of_a_session_overtakes_one_that_is_split`.

**Cost.** The device is idle for a round trip through the journal between two commands. A sweep's rows still go together.
