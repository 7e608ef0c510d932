# A folder's name pinned all its paths

**How it showed.** A script named its own folder, if only in a comment. Resumed in a new folder, it appended to the old one's file, and succeeded with doubled rows.

**Found by.** An independent tester (a model).

**Cause.** [The fix for spelled-out paths](a-spelled-out-path-moved.md) took the bare folder for one.

**Fix.** Only a path within the folder stays.

**Test.** `test_a_resume_goes_on_among_copies_of_the_files_with_which_the_job_began`.

**Cost.** A path that the script joins to the bare folder's name still differs from a skipped step's, which moves.
