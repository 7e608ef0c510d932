# A controlled gate of a library class passed for a standard gate

- **Showed.** A subclass of `RZGate` with its own definition, a library gate that was renamed `z`, and a gate named `z` with only a matrix all ran as the standard gate once controlled.
- **Found by.** An independent tester (a model).
- **Cause.** Qiskit controls a gate by its name, and we corrected that only for plain gates with a definition.
- **Fix.** A gate with a standard name is controlled anew unless it is that gate, with Qiskit's definition.
- **Test.** `test_a_controlled_subclass_of_a_library_gate_keeps_its_meaning`.
- **Cost and limits.** Qiskit often [replaces such a subclass itself](../limits-of-connectors.md).
