# Measurements that conditions read were dropped or inverted

**How it showed.** Both were silent. The runtime's `EstimatorV2` gave 0.00 for a teleported state whose value is 0.84. With twirled measurements, a Sampler took the wrong branch of an `if_test` or `switch` in half of its shots, if that was written in Qiskit's explicit form. The Estimator also erred the other way: it kept the final measurements that a schedule had padded with delays, and gave 0.02 for a Bell pair's XX.

**Found by.** An independent tester (a model).

**Cause.** Both trusted Qiskit to say what depends on a bit. `remove_final_measurements` follows only qubits, and an instruction's `clbits` need not have those of its condition.

**Fix.** One function, `bits_read`, gives every bit that an instruction may read: its own, and those of its condition, its target, a store, and its blocks. A twirl inverts no such bit. The Estimator drops a measurement only if no later instruction uses its qubit or reads its bit, and drops the delays behind it too.

**Tests.** `test_an_estimator_keeps_the_measurements_that_a_condition_reads`, `test_an_estimator_ignores_final_measurements_that_a_schedule_has_padded` and `test_a_twirl_inverts_no_bit_that_a_condition_reads`.
