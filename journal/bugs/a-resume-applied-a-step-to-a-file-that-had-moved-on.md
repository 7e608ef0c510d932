# A resume applied a step again to a file that had moved on

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** After a resume in the same folder, rows that the script had sorted or moved were there twice, a large sum was added to twice, and a step that wrote a header ran again and stopped the job.
- **Cause.** Each step was judged against the folder as the last step had left it.
- **Fix.** An addition or a removal is not repeated on a file that was changed later. A step that builds on a file records so, and the step that made the file is then skipped. A file that the resume has itself put back is removed without running the step that removed it.
- **Test.** `test_a_step_is_not_applied_again_to_a_file_that_the_script_changed_later`
- **Limit.** "Later" goes by the file's time, whoever changed it. Code between the skipped steps sees such a file as it was at the crash. Code that runs again appends to it or updates it twice, unless a finished step appends the same bytes; `test_script_writes.py` has marked tests.
