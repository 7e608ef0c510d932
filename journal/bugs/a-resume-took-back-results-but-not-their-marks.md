# A resume took back results, but not their marks

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A script that skips what it has marked as done succeeded without its first rows.
- **Cause.** The resume took the rows back. It could not do so for a hidden file, a database or a renamed folder.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen).
- **Test.** `test_a_resume_gives_what_an_unbroken_run_would`, with a hidden mark.
