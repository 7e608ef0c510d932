# A notebook that was cancelled under `reprise run` lost its plots

**How it showed.** It had no executed copy, though one that was cancelled on a runner had.

**Cause.** A job that has ended takes files only from its runner. That keeps an owner from changing a finished job's outputs, so it stays.

**Fix.** `reprise run` writes the copy into the user's folder, under a new name that has the job's number, and says so. It replaces no file. The job itself still has no copy.

**Test.** `test_one_that_is_cancelled_under_run_leaves_its_copy_in_the_folder`.
