# Readout was corrected for other qubits

**How it showed.** The Estimator gave ⟨ZZ⟩ = 1.235 ± 0.014 on a served line of qubits.

**Found by.** An independent tester (a model).

**Cause.** It took any layout as proof that qubits stay, but the kit routed the circuit. A pickled backend also forgot that it had no description.

**Fix.** A mitigated circuit has a comment that asks to keep each qubit in its place, and the kit fails it rather than route it. The kit decides, as the client's target may be old or another device's.

**Test.** `test_a_circuit_that_must_stay_in_place_is_not_routed`, `test_mitigated_circuits_ask_to_stay_in_place`.

**Cost and limits.** A provider's own compiler must heed the comment itself. A script with a record of format 1 or 2 sends the circuits that it did, with their twirls and folds.

**`reanalyse`** still could, for a run that only twirled. Such a run now notes whether its device may have to route it, and is then not corrected (`test_readout_is_not_corrected_afterwards_if_qubits_may_have_moved`).
