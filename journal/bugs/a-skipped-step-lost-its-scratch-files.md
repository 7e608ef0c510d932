# A skipped step lost its scratch files

**How it showed.** An independent tester (a model) had mapped calls write parts to a runner's `/tmp`. With no fault, the script summed only those that it had computed itself: 3, not 66. Steps lost theirs after a kill.

**Cause.** Only the script's two folders were watched, so such a call seemed to have changed nothing.

**Fix.** A step's entry names each file that it left elsewhere, with its size and time. The call is skipped, or taken from a helper, only while those are still there, and never in a sandbox, whose scratch files end with it. [Why](../calls-with-other-effects.md).

**Test.** `test_a_step_is_skipped_only_while_its_files_in_other_folders_are_there`, `test_a_helpers_call_that_leaves_scratch_files_runs_again`.

**Cost.** Such calls gain nothing from helpers. In a sandbox, up to 1,000 scratch files are looked at around each step. Elsewhere, what compiled code or a pool's process writes to other folders is still unseen.
