# A routed loop jumped past its swaps

**How it showed.** A served line of three qubits gave `100` for `001` in every shot, after a loop with `break`.

**Found by.** An independent tester (a model).

**Cause.** Qiskit's routing undoes a loop's swaps at the end of its body, which a jump skips. The kit routes unasked.

**Fix.** The kit refuses a circuit in which routing has put a swap into a loop with a jump.

**Test.** `test_a_loop_with_a_jump_is_not_routed`.

**Cost and limit.** A researcher's own `transpile` has the same fault, which the kit cannot see.
