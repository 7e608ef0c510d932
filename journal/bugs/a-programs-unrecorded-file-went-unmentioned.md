# A program's unrecorded file went unmentioned

**How it showed.** Found by reading. A script started a solver that reads its settings from a file of a fixed name. The record lacked that file, nothing said so, and the run could not be repeated.

**Cause.** A watch cannot tell who reads, and a private file's name must stay out of the record. So only names that the script spelled out were watched.

**Fix.** From the script's first program on, the host watches its folders. If a file that was there before, and is neither recorded nor named, has been read by the end, the job warns without a name. Only the user's terminal gets that.
To warn of every program would have said nothing, since libraries start some.

**Test.** `test_a_file_that_a_program_finds_by_itself_is_named_only_to_the_user`.

**Cost.** The user's own read, or another job's, gives the warning too. Left: other folders, files that are only mapped or are changed afterwards, programs that compiled code starts, and macOS.
