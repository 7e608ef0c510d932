# A resume wrote through a link

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A job had replaced a file by a symbolic link. A resume overwrote the link's target.
- **Cause.** It copied the old content back to the path.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen).
- **Test.** `test_a_resume_gives_what_an_unbroken_run_would`, with a link.
