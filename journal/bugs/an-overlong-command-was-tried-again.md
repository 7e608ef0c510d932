# An overlong command was tried again on a busy machine

**How it showed.** `test_a_command_that_outlasts_its_window_is_tried_once` counted three runs for one, in a full run of the checks beside simulator seeds. It then passed 25 of 25 beside other load.

**Found by.** CI.

**Cause.** Not shown. By reading, the first tries began late or stood still. The agent then [does not blame the command](../limits.md#pythons-lock), so the session tries again, and the test does not allow for that.

**Fix.** None. The test is unchanged, and can fail by chance.

**Test.** That test.
