# A fresh copy lost steps' updates

- **Found by.** An independent tester (a model).
- **Showed.** Resumed among copies of its first files, a job succeeded without its finished steps' rows.
- **Cause.** A copy's later time passed for a later update.
- **Fix.** A step records the hash of what it updated, and a file that still has it gets the update.
- **Test.** `test_script_writes.py`.
