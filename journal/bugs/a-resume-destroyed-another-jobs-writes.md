# A resume destroyed another job's writes

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A shared table lost the rows of a job that held it open, and a shared JSON file lost an update.
- **Cause.** The resume took back changes that passed for its own job's, and replaced the file.
- **Fix.** A resume [takes nothing back](../same-work.md#not-chosen).
- **Test.** `test_a_file_that_another_holds_open_gets_its_rows`
