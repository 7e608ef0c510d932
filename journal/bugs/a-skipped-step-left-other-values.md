# A skipped step left the script with other values

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A resume skipped a step that had changed a cached object, rebound a global to an equal value, set a library's option or written a file. The job succeeded with another result.
- **Cause.** A step counted as pure if its variables had the same hashes afterwards.
- **Fix.** The step's traces are compared too, and its files are put back. See [same work](../same-work.md#changes-and-files).
- **Test.** `test_script_effects.py`.
- **Limit.** Only the settings of a few libraries are known.
