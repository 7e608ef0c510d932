# A skipped step left Qiskit's counters behind

- **Found by** an independent tester (a model).
- **How it showed.** A resume failed with `register name "q0" already exists`.
- **Cause.** Qiskit numbers unnamed registers and circuits, and a skipped step made none.
- **Fix.** A step's entry says how far it moved the counters, and a resume moves them as far. A helper's result with such a register is used only if the helper counted from the same number.
- **Test.** `test_qiskit_names_things_alike_after_a_skipped_step`
- **Limit.** A helper's unnamed circuits keep its numbers.
