# A routed loop jumped past its swaps

**How it showed.** A served line of three qubits gave `100` for `001` in every shot, after a loop with `break`.

**Found by.** An independent tester (a model).

**Cause.** Qiskit's routing undoes a loop's swaps at the end of its body, which a jump skips. The kit routes unasked.

**Fix.** The kit refuses a circuit in which routing has put a swap into a loop with a jump.

**Test.** `test_a_loop_with_a_jump_is_not_routed`.

**A researcher's own `transpile`** has the same fault, and can also reorder two measurements into one bit. By then the swaps are other gates, and a backend has no hook before routing. So the client refuses a circuit that has a final layout, and either shape:

| Shape | Evidence |
|---|---|
| A gate on several qubits after a jump, in its loop | Of 1,200 random loops routed on a line, 560 gave wrong shots on Aer, and all of those are refused. |
| Two measurements into one bit, unless a barrier or a condition on that bit lies between | In 500 random circuits, routing reordered only measurements with no such condition between them. |

A final layout alone does not show routing: levels 2 and 3 also make one when they optimise swaps away, on any device. Such a circuit keeps its own qubits, and passes unless its backend has a coupling map. `test_qiskit_routing.py` has the tests.

**Cost and limit.** Some routed circuits of those shapes were right, and are refused too. A script of the earlier [edition](../editions.md) is only told. A circuit that has lost its layout, as in OpenQASM text, is not checked.
