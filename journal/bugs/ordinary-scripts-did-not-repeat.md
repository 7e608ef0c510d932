# Ordinary scripts did not repeat, or waited

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A resume stopped after a step had returned a parametrised circuit. Qiskit's passes and Aer's states drew other numbers. `imap_unordered` waited for earlier tasks. A rerun overlooked a missing output.
- **Cause.** A parameter has a random id, those generators had no seed, results came in the order of submission, and only the rerun's own files were compared.
- **Fix.** A result shares the script's parameters, the generators are seeded, the real order is recorded, and files are compared both ways.
- **Test.** `test_script_repeats.py`, and `test_script_inputs.py`.
