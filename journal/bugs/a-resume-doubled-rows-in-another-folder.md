# A resume doubled rows in another folder

**How it showed.** An independent tester (a model) had a script append its rows to a scratch disk. The resume added the early ones again, and succeeded. Under `/dev/shm` it did not even warn.

**Cause.** Only the script's two folders are copied, and nothing knows which lines of another file are the job's. All of `/dev` counted as the system's.

**Fix.** Only for the silence: a file in `/dev/shm` is treated as any other. The doubling is open, as [its fix lost rows](leaving-out-repeated-lines-lost-rows.md).

**Test.** `test_a_resume_warns_of_rows_in_memory_too`. `test_nor_to_a_file_in_another_folder` is marked as a known bug.

**Cost.** A resume also stops for a link to `/dev/shm`.
