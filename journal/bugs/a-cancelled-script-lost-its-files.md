# A cancelled script lost its files

**How it showed.** A researcher who cancelled a long run on a runner lost all that it had written, and nothing named the files.

**Cause.** A kept file is an entry of the job's log, and a job that has ended logs nothing more.

**Fix.** The runner [stores them with a list of their own](../kept-files.md#a-job-that-is-ended-under-its-script).

**Test.** `test_a_runner_keeps_the_files_of_a_script_whose_job_is_ended_under_it`, `test_a_cancelled_scripts_files_beyond_their_owners_limit_are_named`.
