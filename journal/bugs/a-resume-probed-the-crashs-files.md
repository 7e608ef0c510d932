# A resume probed the crash's files

**How it showed.** An independent tester (a model) resumed, without bubblewrap, a script that tests `os.path.exists` on a whole path. It saw the crash's marks, and succeeded with half its rows.

**Cause.** Only opens and changes of a whole path were barred.

**Fix.** So are `stat`, `access` and listings, if their answer differs from the copy's.

**Test.** `test_without_mounts_a_resume_does_not_see_the_crashs_files_by_a_whole_path`.

**Cost.** The resume stops, and asks for `--in-place`.
