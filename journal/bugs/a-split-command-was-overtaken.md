# A command that a session split was overtaken

**How it showed.** Of "field on", a long measurement and "field off", the measurement ran last. All three were `ok`.

**Found by.** An independent tester (a model).

**Cause.** The session sent up to 256 commands at once. A device ran the later ones after it had refused or failed one, and the session repeated that one afterwards.

**Fix.** At first a session had one piece under way at a time, which left the device idle for a round trip between two commands. Now each command that it [sends ahead](../lists-of-circuits.md) is passed over if the one before it failed.

**Test.** `test_no_command_of_a_session_overtakes_one_that_is_split`.
