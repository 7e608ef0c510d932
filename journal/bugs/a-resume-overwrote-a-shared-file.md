# A resume overwrote a file that others had added to

- **Found by.** Reading the code that puts back a step's files.
- **Showed.** A database or JSON file that steps update was set back to a step's version, without other jobs' rows. A large checkpoint made every step run again.
- **Cause.** Each file was treated as if the step had written all of it, and as if each version were needed.
- **Fix.** A file that a step updated is overwritten only if the record has its present content. The record notes a large version that was replaced unread.
- **Test.** `test_script_effects.py`.
