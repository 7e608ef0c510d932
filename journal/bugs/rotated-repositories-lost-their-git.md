# Rotated repositories lost their `.git`

**How it showed.** An independent tester (a model) had a resumed script remove `prev` and rename `cur` to it. The code moved, and its `.git` stayed.

**Cause.** Publishing went by the order of the names, and took one that had yet to be vacated for the work of an earlier start.

**Fix.** It removes first, and then moves each repository once its new name is free. In a swap, one steps aside.

**Test.** `TestRepositoriesThatTakeEachOthersNamesGoWithTheirFolders`.

**Cost.** None. A repository is still shared by all starts, so a script that removes one again in a resume removes what is there by then.
