# Values that were compared in part passed for equal

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A helper's result was taken for a circuit with another operator or custom gate, and for an object with other slots.
- **Cause.** What the hash did not know counted by its type. A resume compared no variables, and a helper no files or packages.
- **Fix.** Work is reused only if [one walk](../same-work.md) shows it to be the same.
- **Test.** `test_script_steps.py`.
