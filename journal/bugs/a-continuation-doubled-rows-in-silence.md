# A continuation doubled rows in silence

**How it showed.** A script appended a row for each round, and failed. After `rerun --continue`, the file had the early rows twice, and nothing said so.

**Found by.** An independent tester (a model).

**Cause.** A continuation is a new job. It starts from the script's first line, and takes the folders as they are.

**Fix.** The command says so. When Python appends to a file that had lines before, the job's output names it, with the byte at which the new lines begin.

**Rejected.** Running in the first job's copy of the folder, as a resume does, would hide what the user has mended since, such as a missing file. Cutting the file back would lose rows of a script that reads it and adds only what it lacks. A refusal would stop every script that keeps a log.

**Test.** `test_a_continuation_names_each_file_that_may_get_lines_twice`

**Cost and limits.** The rows are still there twice. What a database or another program adds gets only the general notice.
