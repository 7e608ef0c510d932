# A resume lost or doubled skipped steps' rows

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A shared table lost rows after two resumes. A log in a copied folder had its lines twice.
- **Cause.** The first resume had cut the table. Logged lines were added without a look at the file.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen). It adds a step's lines only if the file lacks them.
- **Test.** `test_a_resume_gives_what_an_unbroken_run_would`, with a step's log. [The baseline](../script-folders.md) has since replaced this fix.
- **Limit.** Lines that were rotated into another file are added again.
