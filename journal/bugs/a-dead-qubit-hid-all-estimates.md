# A dead qubit hid all estimates

**How it showed.** With one of 127 qubits always reading 0, a mitigated `result()` raised, though 126 estimates were sound.

**Found by.** An independent tester (a model).

**Cause.** A readout scale too near zero raised for the whole analysis.

**Fix.** That scale is NaN, with a warning. So are the estimates and errors that use it, and no others.

**Test.** `test_a_dead_qubit_spoils_only_the_estimates_that_need_it`.
