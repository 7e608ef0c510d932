# Leaving out repeated lines lost rows

**How it showed.** An independent tester (a model) resumed scripts that append to a file in another folder. They lost rows, or gave a step lines that had been removed, and succeeded with no warning. One that forked doubled rows without a crash. No release had this.

**Cause.** The fix for [doubled rows](a-resume-doubled-rows-in-another-folder.md) guessed which writes were repeats. [The cases, and why no guess is right](../lines-in-other-folders.md).

**Fix.** It is taken out.

**Test.** The first four tests of `test_script_rows.py`.

**Cost.** Such rows are doubled again, with a warning, and a log behind a link stops a resume again.
