# The runtime's Estimator kept a circuit's final measurements

**How it showed.** A Bell pair with `measure_all()` gave 0.01 for XX, where IBM's Estimator gives 1. ZZ gave 0.93 in place of 0.99, since the first readout's errors were not corrected. QAOA programs commonly give one measured circuit to both primitives.

**Found by.** Comparing estimates with exact values, and then reading IBM's manual and source, which drop those measurements.

**Cause.** The layer passed circuits on to `reprise.qiskit.Estimator`, which runs all of a circuit and then measures.

**Fix.** `EstimatorV2` removes the final measurements from a copy, once for each circuit, so that pubs which share one are still stacked. Those on which [something depends](measurements-that-conditions-read-were-changed.md) stay.

**`reprise.qiskit.Estimator` keeps them, and warns.** For that Bell pair, Qiskit 2.5's `BackendEstimatorV2` gives -0.01 for XX and Aer 0.17's `EstimatorV2` 0.00, as it does. `StatevectorEstimator` refuses the circuit. So its value is right for the circuit as given, and to drop the measurements would change the results of released programs.

**Tests.** `test_an_estimator_ignores_final_measurements`, and `test_final_measurements_collapse_the_state_as_in_qiskits_own_estimator_and_are_warned_of`.
