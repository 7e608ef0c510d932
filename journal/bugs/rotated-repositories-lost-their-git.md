# Rotated repositories lost their `.git`

**How it showed.** An independent tester (a model) had a resumed script remove `prev` and rename `cur` to it. The code moved, and its `.git` stayed.

**Cause.** Publishing went by the order of the names, and took one that had yet to be vacated for the work of an earlier start.

**Fix.** It removes first, and then moves each repository once its new name is free. In a swap, one steps aside.
A script that rotated before its crash removed the newer repository in the resume, with no copy. `shutil.rmtree` now first has its files linked into `replaced-*`.

**Test.** `TestRepositoriesThatTakeEachOthersNamesGoWithTheirFolders`, `test_a_resume_that_removes_a_repository_again_keeps_what_is_there_by_then`.

**Cost.** None. A repository is still shared by all starts, so after such a resume the user must move it back. Another program's removal keeps no copy.
