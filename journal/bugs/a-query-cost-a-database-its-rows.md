# A script that only queried a database cost it 50 rows

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** The user's write-ahead log was moved aside, with 50 of her 51 committed rows.
- **Cause.** SQLite makes and removes that file for a reader too, so the name counted as the job's.
- **Fix.** Sidecars go with their database. If the script leaves its content as it was, a log with rows stays. A database that another has locked, or had open and has written, keeps its place.
- **Test.** `TestADatabaseThatTheScriptOnlyReadsKeepsItsLog` and `TestADatabaseThatAnotherHadOpenAndHasWrittenKeepsItsPlace`.
