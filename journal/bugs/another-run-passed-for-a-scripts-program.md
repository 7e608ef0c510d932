# Another run passed for a script's program

**How it showed.** A script had started a program when a second `reprise run` began in its folder. The first job then warned that its program might have read unrecorded files. No release did that.

**Found by.** A review of [the fix](a-programs-unrecorded-file-went-unmentioned.md) that brought the warning.

**Cause.** Each run copies the folder into the cache, and `inotify` does not say who read.

**Fix.** That copy reads through a mapping, of which `inotify` does not tell. A file that shrinks meanwhile, or that cannot be mapped, is read in the usual way.

**Rejected.** Silence while another job is in the folder would hide the true warnings of an array whose members share one.

**Test.** `test_another_run_that_copies_the_folder_does_not_pass_for_a_program`, `TestAFileThatShrinksWhileItIsCopiedEndsThere`

**Limits.** What an editor or the other job's script reads still counts, as do that job's inputs.
