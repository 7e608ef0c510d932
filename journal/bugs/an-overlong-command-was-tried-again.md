# An overlong command was tried again on a busy machine

**How it showed.** `test_a_command_that_outlasts_its_window_is_tried_once` counted three runs for one, in a full run of the checks beside simulator seeds. It then passed 25 of 25 beside other load.

**Found by.** CI.

**Cause.** The test was wrong. A try that loses a tenth of its window to a late start or a pause [is not blamed](../limits.md#pythons-lock), since the command may fit a whole one. Here that is 100 ms, and twelve starts on a shared machine were 2 to 49 ms late.
The agent cannot tell such a try from that of `test_a_command_is_not_blamed_for_its_providers_pause`, which must be repeated.

**Fix.** The test still demands exactly one run, of a session whose first try was not held up. In any other, no try may follow the blame.

**Test.** That test, and `TestACommandIsBlamedOnlyIfItHadNineTenthsOfItsWindow`, which pins on a fake clock which tries are excused.
