# A record without prints trusted a moved folder

- **Found by.** It was left open by [the first fix](a-moved-folder-passed-for-a-new-one.md), and listed as a known issue.
- **Showed.** A job that an earlier release began, or that began with `--in-place` or a full cache, was resumed in its moved folder on another machine. Code outside steps appended its rows again, and the job succeeded. So it did in an earlier release's own folder, if another program had appended them.
- **Cause.** Such a record has no hashes of the files that the job first found, and that counted as leave to take every file for one.
- **Fix.** One rule: a resume may read a file that the record cannot vouch for, and stops if it changes one. It runs in a private copy, which is checked before each request and before anything is published, so neither the record nor the user's folder gets the second change.
  The user removes what the job made, or copies a first version there again, and resumes. Such a start logs no prints, which would have vouched for those files on the next machine.
  One thing is known of an earlier release's job: whether its Python built on any file. If it did not, Python may overwrite them, as it could before.
- **Not chosen.** Refusing every folder with an unrecorded file refuses the new folder that our own advice asks for, with the job's data in it. Hiding such files guesses that the job made them, and a script that lists its data would go on without any.
  Files' times do not survive a copy. Logging prints under `--in-place` would cure two of three causes, with a second mechanism.
- **Tests.** Those in `test_script_copies.py` that call `begun_without_a_baseline`, and `TestScriptsThatWriteFilesResumeAcrossTheFifthRelease` with the real release.
- **Cost and limits.** In such a resume, each request costs one `lstat` for each of those files, and large ones are copied. A script that only reads or counts what it wrote [cannot be told](../limits.md#a-found-file-and-a-written-one) from one that found it.
