# A resume ran saved steps on later files

**How it showed.** An independent tester (a model) had each step add a row to a database on a scratch disk. The resume doubled the rows, overwrote a report that the user had edited, and succeeded. A step with a temporary folder lost its saved result, so its job could not be resumed. No release had this.

**Cause.** [A fix](a-skipped-step-lost-its-scratch-files.md) caused it. It ran a step again unless its outer files were as it had left them, which the next step already ends. It also dropped the saved result if their names or sizes then differed.

**Fix.** That part is undone, and kept as [a patch](../experiments/steps-outer-files.patch). Only a sandbox's scratch files make a step run again, and it keeps its saved result.

**Test.** `test_a_saved_step_does_not_run_again_on_files_in_other_folders`, `test_a_step_that_makes_a_sandboxs_scratch_files_again_has_its_saved_result`.

**Cost.** Outside a sandbox, a skipped step's outer file that is gone stays gone. In one, a scratch file that does not repeat may not match the saved result.
