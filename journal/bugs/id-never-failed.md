# The gate `id` never failed

**How it showed.** With any `gate_error`, a circuit of `id` gates gave no error but that of its readout. After a first fix, that was still so beyond 12 qubits, and under a modifier.

**Found by.** A tester, on the running system.

**Cause.** It was defined with an empty body, so that a wide register that is padded with it takes no room in the simulator.

**Fix.** It is a gate like any other on each qubit that is simulated. A qubit that has only `id` can only be flipped, so each shot keeps a bit for it.

**Rejected.** Simulating every such qubit would refuse padded circuits that ran before. `TestOnlyQubitsWithGatesAreSimulated` holds that.

**Test.** `TestNoise`.

**Cost and limits.** Each `id` on a simulated qubit counts as an operation. The target of a controlled `id` is simulated.
