# A step with scratch files lost its result to random names

**How it showed.** Found by reading. On a runner, a step that changes `/tmp` runs again in a resume. If it also gave its working files random names, its new result replaced the saved one, and the script could differ from its record.

**Cause.** The saved result stands only if the files can be made the recorded ones, and that was tried only for files of the same name.

**Fix.** The new call's files are removed, and the recorded ones are put back. A sandbox has nobody else's.

**Test.** `test_so_has_one_that_gives_its_working_files_random_names`.

**Cost.** None. Such a step is still computed again: to record its scratch files would put what a script keeps out of its folder on purpose into the record.
