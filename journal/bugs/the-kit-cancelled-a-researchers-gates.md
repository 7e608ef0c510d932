# The kit cancelled a researcher's gates

**How it showed.** On a backend without a coupling map, ⟨XX⟩ was 0.96 and ⟨ZZ⟩ 0.52, where both are 0.53.

**Found by.** An independent tester (a model).

**Cause.** One gate that was not native, such as the Estimator's `h`, made the kit optimise the whole circuit.

**Fix.** The kit translates, places and routes, and never optimises.

**Test.** `test_gates_that_cancel_are_kept`.

**Cost and limits.** A circuit that was not transpiled may run with more gates.
