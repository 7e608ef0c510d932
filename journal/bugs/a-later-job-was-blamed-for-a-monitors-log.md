# A later job was blamed for a monitor's log

**How it showed.** An independent tester (a model) ran a monitor beside a script, killed that, and ran another job in the folder. The resume exited with 1, and said to merge the monitor's log. A fix had caused it, and no release had it.

**Cause.** Any later job counted as a possible writer of every file that had changed during a step.

**Fix.** It counts only if it was running when the file last changed. Nor is a file withheld if the user's has all of its lines in order. The steps' version is still kept and named.

**Test.** `TestALaterJobIsBlamedOnlyForAFileThatItMayHaveOverwritten`.

**Cost.** Such a file is read once more.
