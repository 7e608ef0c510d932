# An edited script ran under the old record

**How it showed.** An independent tester (a model) edited a script while its input was uploaded, or before its pool spawned. The new text ran and succeeded, and the record had the old.

**Cause.** Python showed the host each module that it loaded, but not the script itself. A spawned worker reads that anew.

**Fix.** The script or notebook is checked once it is read, in each process that reads it. An input that is newer than the start of the upload is hashed again.

**Test.** `test_a_spawned_worker_runs_no_code_that_was_edited_meanwhile`, `test_nor_does_a_script_that_is_edited_as_it_starts`.

**Cost.** Such a job is interrupted, and its resume runs the recorded text. An edit that no process reads interrupts nothing. A script that another program runs is not checked.
