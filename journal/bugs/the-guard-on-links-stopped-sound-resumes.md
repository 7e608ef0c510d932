# The guard on links stopped sound resumes

**How it showed.** An independent tester (a model) had steps add rows behind a link, in a pool or through a file that was open already. The resume stopped, and advised emptying the file. No release had this.

**Cause.** [A fix](a-resume-doubled-rows-behind-a-link.md) caused it. It compared the size with what the steps skipped so far, in one process, had left.

**Fix.** The cache marks a file that any step adds to, and the guard leaves it alone. It only warns if the script has read the file. Its advice says that other jobs' rows must stay.

**Test.** `test_a_resume_that_would_add_no_row_twice_goes_on`.

**Cost.** Rows that are added outside steps to such a file can be doubled, as in earlier releases. A log behind a link, or a script that tells by another file which rows are missing, is still stopped.
