# A resume changed a file twice

- **Found by.** An independent tester (a model).
- **Showed.** After a resume in the same folder, a job succeeded with doubled rows or a wrong sum, or failed on its own `mkdir`.
- **Cause.** Code that ran again found the files as they were at the crash, and nothing compared them with what it had found before.
- **First fix.** The record marked what a script built on, and a resume stopped before it used such a file. That refused ordinary logs and databases, and missed changes after the last request, in files that stayed open, and in hidden or renamed ones.
- **Fix.** [Every start begins with the files that the job first found](../script-folders.md).
- **Test.** `test_script_writes.py`, and `test_script_file_agreement.py`, which kills generated scripts anywhere.
- **Cost.** A copy of the folder in the user's cache. A script's own checkpoints serve only under `--in-place`.
