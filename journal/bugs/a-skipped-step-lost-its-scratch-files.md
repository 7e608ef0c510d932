# A skipped step lost its scratch files

**How it showed.** An independent tester (a model) had mapped calls write parts to a runner's `/tmp`. With no fault, the script summed only those that it had computed itself: 3, not 66. Steps lost theirs after a kill.

**Cause.** Only the script's two folders were watched, so such a call seemed to have changed nothing.

**Fix.** The entry of a step that changes a sandbox's scratch files says so. Such a call is [never skipped](a-step-that-changed-tmp-was-computed-again.md) in a sandbox, or taken from a helper. A first, wider fix [caused worse bugs](a-resume-ran-saved-steps-on-later-files.md). [Why](../calls-with-other-effects.md).

**Test.** `test_a_helpers_call_that_leaves_scratch_files_runs_again`, `test_a_step_that_makes_a_sandboxs_scratch_files_again_has_its_saved_result`.

**Cost.** Such calls gain nothing from helpers. In a sandbox, up to 1,000 scratch files are looked at around each step. Elsewhere the bug is open: `test_a_resume_has_a_steps_file_that_is_gone_from_another_folder`.
