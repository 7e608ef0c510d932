# A path that the script spelled out moved

- **Found by.** An independent tester (a model).
- **Showed.** In another folder, a skipped step's paths no longer equalled the script's, and outliers stayed in a result.
- **Cause.** Every path in the old folder moved.
- **Fix.** One that the main script or its arguments spell out stays, if it exists. One from a module, a setting or a file still moves.
- **Test.** `test_script_writes.py`.
