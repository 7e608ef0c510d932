# A controlled subclass ran as a standard gate

**How it showed.** A subclass of `Gate` named "z" and defined as X ran as CZ once it was controlled.

**Found by.** An independent tester (a model).

**Cause.** Qiskit controls a gate by its name, and the client corrected that only for plain gates.

**Fix.** It also does so for subclasses of `Gate`.

**Test.** `test_a_controlled_subclass_is_not_taken_for_the_standard_gate_of_its_name`.

**Limit.** A subclass of one of Qiskit's own kinds of gate, or one without a definition, is left as Qiskit reads it.
