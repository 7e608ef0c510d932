# A variable named pi replaced the constant

- **Showed.** A Qiskit loop over `pi` gave 39 right shots of 1,000.
- **Cause.** Qiskit's exporter keeps the name, and also writes angles as multiples of `pi`.
- **Fix.** [No name of the author is sent](../circuits-carry-no-names.md), and text that declares `pi` is refused.
- **Test.** `test_qiskit_names.py`, and `TestANameChangesNoCircuit`.
- **Cost and limits.** A device's errors use numbered names.
