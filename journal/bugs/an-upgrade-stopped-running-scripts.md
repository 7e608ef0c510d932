# An upgrade stopped running scripts

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** The last release's `reprise run` stopped at its first map. A job of format 2 failed on a save of a Series, or on a step that took a subclass of `random.Random`.
- **Cause.** A helper got the newest format, and three changes ignored the job's.
- **Fix.** A helper has its job's format, and ends at once if that is 2. The new rules hold from format 3.
- **Test.** `test_script_records.py`.
