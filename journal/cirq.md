# The Cirq sampler

Cirq's OpenQASM ran correctly, but there was no `cirq.Sampler`, and bits came back in Qiskit's order.

| Way to a command | Why not |
|---|---|
| `cirq.qasm` | It takes no symbols, so each point would be a command, and a repeated key overwrites its register. |
| Through Qiskit | Cirq's users would have to install it. |

So the sampler writes its own text, with only the gates of `stdgates.inc`. Each measurement has a register, and the client applies invert masks, which so add no noisy gates.
Each symbolic angle is an input that the client computes. A symbol anywhere else, or in a gate that Cirq cannot decompose without numbers, costs a command for each point.

Other gates are decomposed by Cirq, and each decomposition is tried against the gate on one state. The first fallback was Cirq's synthesis from the matrix, which in 1.5 failed on
controlled gates of the random tests. A Shannon decomposition on SciPy's `cossin` and `schur` replaced it. That is exact but not short, so compile such gates first for real equipment.

Seconds for four qubits, from `python/bench/mitigation.py`, in one run each. The cluster and the client shared two cores of a busy machine, and a shot takes the device 2 µs.

| Points × shots | Reprise | `cirq.Simulator`, without noise |
|---|---|---|
| 1 × 1,000 | 0.09 | 0.02 |
| 2,000 × 1,000 | 4.3 | 10.4 |
| 1 × 1,000,000 | 2.2 | 4.9 |
| 20,000 × 1 | 4.5 | 22.8 |

## Second reading

250 random circuits without superpositions gave exactly the records of `cirq.Simulator`. They had repeated keys, invert masks, resets, repeated subcircuits, and nested conditions on keys, indexes, bit masks and SymPy's expressions.
