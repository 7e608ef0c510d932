# A renamed folder lacked what the job had removed

**How it showed.** A script removed each file of an inbox as it went, and was killed. Its user renamed the folder and resumed there. The script found one file of five, and succeeded with another result.

**Found by.** The generated test, in about one of 20 scripts whose folder it renamed. The limit had been [known](../limits.md#a-removed-file-and-a-missing-one), and taken for a rare one.

**Cause.** A folder that is new to the job may lack first files, since its user need not bring them all. Nothing in it tells those from the ones that the job has removed.

**Fix.** The first folder tells. A first file that is missing from both folders goes from the cache into the script's copy, as it would in a resume in the first one. It is published only if the script writes it.

**Rejected.** To stop whenever the script looks for a first file that is missing would stop each one that asks whether an old output exists, in the very folder that other stops advise.
To supply every missing file would put back one that the user has left out on purpose.

**Test.** `test_a_folder_that_is_carried_off_after_a_crash_has_the_files_that_the_job_removed`

**Cost and limits.** The cache holds those files twice. Without the cache, or for a file too large for it, the bug is open.

**Still open.** An independent tester (a model) found that a removed file of 300 MiB stays missing, and the job succeeds with no warning. `supplyRemoved` passes over a file that was too large for the cache, where it could stop.
