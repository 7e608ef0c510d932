# A resume dropped the last save

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A job that saved by the clock succeeded with an old checkpoint as its output.
- **Cause.** A save was known by its count and name. The resume saved less often, so its last save met a recorded one.
- **Fix.** Other content makes a new entry. When the script ends, a name whose last save is not the log's last gets one more.
- **Test.** `test_script_outputs.py`.
