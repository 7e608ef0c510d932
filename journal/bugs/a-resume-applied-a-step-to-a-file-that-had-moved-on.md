# A resume applied a step again to a file that had moved on

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** After a resume in the same folder, rows that the script had sorted or moved were there twice, a large sum was added to twice, and a step that wrote a header ran again and stopped the job.
- **Cause.** Each step was judged against the folder as the last step had left it.
- **Fix.** A resume first [takes back the job's changes](../same-work.md#changes-and-files). Going by files' times was tried first. It still doubled rows that code between steps appended, and showed that code the files as at the crash.
- **Test.** `test_script_undo.py`, and `test_a_step_is_not_applied_again_to_a_file_that_the_script_changed_later`.
- **Cost.** Under `reprise run`, an audit hook is always on, and each opening for writing and each flushed addition adds a line to a hidden file. A cancelled job leaves that behind.
- **Limit.** A shared file, a database and a large file that steps built up stay as they were at the crash.
