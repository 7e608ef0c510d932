# A controlled custom gate passed for the standard one of its name

**How it showed.** A gate of one's own that was named `x`, or that held one so named, ran as a CNOT once it was controlled.

**Found by.** An earlier review, by reading.

**Cause.** Qiskit makes a controlled gate's definition by the names of its parts.

**Fix.** The exporter renames such a gate, and controls it anew.

**Test.** `test_a_controlled_gate_is_not_taken_for_the_standard_gate_of_its_name`.

**Cost.** One that has parameters is refused, with the advice to rename it. Qiskit's own `transpile` and `decompose` still go by the name.
