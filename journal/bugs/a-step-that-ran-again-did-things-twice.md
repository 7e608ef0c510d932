# A step that ran again did things twice

- **Found by.** Running the same scripts under the last release and this one.
- **Showed.** A step that appended to a list, or used a database or an HTTP client, ran again in each resume. It wrote its rows twice, failed on its own folder or key, or gave another timing and so stopped the resume.
- **Cause.** Every change, and every connection, made a step run again.
- **Fix.** New plain data is kept and stored again. A connection to SQLite stands for its file, and sockets are not compared. An addition that a file already has is taken back.
- **Test.** `test_script_effects.py`.
- **Limit.** A step that reads a value which does not repeat still runs again.
