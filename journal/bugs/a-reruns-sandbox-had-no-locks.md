# A rerun's sandbox had no locks

**How it showed.** The tutorial's script stopped at its first estimate when it was rerun from another's evidence.

**Found by.** CI, in the trials of scripts' crashes. The change that closed the sandbox had caused it.

**Cause.** The sandbox had no `/dev/shm`, where `multiprocessing` keeps its locks, and no `/tmp`. A runner's has both.

**Fix.** Both sandboxes take those folders from one list.

**Test.** `test_anothers_script_has_locks_and_temporary_files_as_on_a_runner`.
