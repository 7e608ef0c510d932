# A runner misjudged a script's status and memory

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** `sys.exit(139)` ran five times. A mapped input counted against `--memory`.
- **Cause.** A sandbox reports a signal as a status, and the measure had clean pages of files.
- **Fix.** A script announces such a status, and files' pages are left out.
- **Test.** `test_runner_limits.py`.
