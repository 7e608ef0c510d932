# A stopped resume left files taken back

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** After a resume departed from its record, the job's files and rows were missing from the folder.
- **Cause.** They had been set aside, and only an orderly exit put any back.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen).
- **Test.** `test_a_resume_that_stops_leaves_the_files`
