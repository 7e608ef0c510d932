# A resume doubled rows behind a link

**How it showed.** `out` was a link to a scratch disk, and a resume added the first rows to `out/rows.csv` again. An independent tester (a model) gave this known issue its case.

**Cause.** The targets of links are not copied.

**Fix.** The cache notes the size of each outer file to which Python first adds. If a later start finds more than that, and no step adds to the file, it stops before it writes, and gives the size to cut back to. For a file that is named by an outer path it only warns. [Why](../calls-with-other-effects.md).

**Test.** `test_a_resume_adds_no_row_twice_to_a_file_behind_a_link`.

**Cost.** Such a resume needs the user's hand, or `--in-place`. Updates in place, and other programs' writes, are still unseen.
