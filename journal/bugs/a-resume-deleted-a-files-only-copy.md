# A resume deleted a file's only copy

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A script backed a large file up once, and then rewrote it. After a resume, the original was nowhere.
- **Cause.** The resume set the job's files aside, and deleted a large one once another of its size had its name.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen).
- **Test.** `test_a_resume_gives_what_an_unbroken_run_would`, with a backup.
