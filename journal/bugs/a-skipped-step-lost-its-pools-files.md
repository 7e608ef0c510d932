# A skipped step lost the files that its pool wrote

- **Found by** reading.
- **How it showed.** A job that resumed in another folder lacked them.
- **Cause.** A step saw only its own process's writes.
- **Fix.** Other processes tell the host, which passes that on to the steps that they work for.
- **Test.** `test_a_moved_job_has_the_files_that_a_steps_pool_wrote`
- **Limit.** A process that gets its work through the script's own queue is not known to work for a step.
