# A saved step failed on a temporary name

**How it showed.** An independent tester (a model) had one step return a folder from `mkdtemp`, and the next work in it. After a runner's restart the second raised, though both were saved. No release had this.

**Cause.** [A fix](a-resume-ran-saved-steps-on-later-files.md) caused it. Both ran again for their scratch files, and the first one's saved result named a folder that was gone.

**Fix.** If such a step raises, it is skipped after all.

**Test.** `test_so_has_one_that_then_misses_a_temporary_folder`.

**Cost.** Its scratch files are then missing, as in earlier releases. It still raises if it has already changed the script's variables, or its files in a way that cannot be repeated.
