# A database that gave text as bytes failed a step

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A step that reached an SQLite connection with `text_factory = bytes` failed with `UnboundLocalError`.
- **Cause.** The database's path came as bytes too.
- **Fix.** The path is decoded.
- **Test.** `test_a_step_may_use_a_database_that_gives_text_as_bytes`
