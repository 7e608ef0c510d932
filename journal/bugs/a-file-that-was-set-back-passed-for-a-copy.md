# A file that was set back passed for a copy

**How it showed.** Steps filled a list, and the script emptied it. A resume in place put the items back.

**Found by.** An independent tester (a model).

**Cause.** [The fix for fresh copies](a-fresh-copy-lost-steps-updates.md) went by content alone, and its hash in the step's record passed for what the step had left.

**Fix.** Only a file at another path is such a copy, and the hash is written so that it is not mistaken.

**Test.** The case *a list that was set back* in `test_script_writes.py`.

**Cost.** By reading, a second resume in the new folder can still make the mistake.
