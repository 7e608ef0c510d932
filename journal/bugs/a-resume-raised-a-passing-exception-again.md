# A resume raised a passing exception again

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A step failed just before a crash, as when the same signal ends its subprocess. The resume raised the recorded exception, and the job failed.
- **Cause.** Every recorded exception was repeated.
- **Fix.** One after which the script asked nothing more is tried again.
- **Test.** `test_script_effects.py`.
