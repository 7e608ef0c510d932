# A resume doubled rows in another folder

**How it showed.** An independent tester (a model) had a script append its rows to a scratch disk. The resume added the early ones again, and succeeded. Behind a link it stopped instead, even for a log. Under `/dev/shm` it did not even warn. By reading, a script that began its table anew lost the rows of its skipped steps.

**Cause.** Only the script's two folders are copied, and nothing knew which lines of another file were the job's. All of `/dev` counted as the system's.

**Fix.** [A resume leaves out the lines that the file has already](../lines-in-other-folders.md), and adds a skipped step's again if it has emptied the file.

**Test.** `test_script_rows.py`.

**Cost.** A note in the cache for each write to such a file, with its text if a step made it. Such a file is flushed at each request.
