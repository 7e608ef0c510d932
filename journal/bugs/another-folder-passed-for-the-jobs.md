# Another folder's files passed for the job's

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A job that was resumed from another experiment's folder took that one's settings, and overwrote its results. So did a submitted job that was taken over where it had been submitted.
- **Cause.** Only folders that might be the first one under another name were compared with the record. A submitted job has no hashes of its first files, which was read as "anything will do".
- **Fix.** Every folder that is new to the job is compared. A submitted job first found only its recorded files. What the job did not find is hidden from it, and keeps its name unless the folder may be the first one, moved. From the user's home or a folder above the first, the resume goes on in the first: hiding files there would hide those that the script names in full.
- **Test.** `test_another_experiments_folder_does_not_pass_for_the_jobs`, `test_a_takeover_has_only_the_recorded_files` and `test_a_resume_from_the_folder_above_goes_on_where_the_job_began`.
