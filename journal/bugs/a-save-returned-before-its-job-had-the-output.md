# A save returned before its job had the output

- **Found by** reading.
- **How it showed.** If `reprise run` died just after `save` had returned, the job could lack the output until it was resumed.
- **Cause.** `save` waited for the file, but not for the entry that names it.
- **Fix.** It waits for both, which costs one more round trip.
- **Test.** `test_a_job_has_its_output_once_save_has_returned`
- **Limit.** A script that dies within `save` can leave a file that no entry names. It counts against `files_mib` until the job expires.
