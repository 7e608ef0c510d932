# The gate `id` never failed

**How it showed.** With any `gate_error`, a circuit of `id` gates gave no error but that of its readout.

**Found by.** A tester, on the running system.

**Cause.** It was defined with an empty body, so that a wide register that is padded with it takes no room in the simulator.

**Fix.** It is a gate like any other on each qubit that is simulated. Qubits that have only `id` are simulated too, if that makes 12 or fewer in all.

**Rejected.** Simulating every such qubit would refuse padded circuits that ran before. `TestOnlyQubitsWithGatesAreSimulated` holds that.

**Test.** `TestNoise`.

**Cost and limits.** Each `id` counts as an operation. In a wider circuit, a qubit that has only `id` still has no gate error. Nor has an `id` under a modifier.
Qubits that have only `id` now take time to simulate. With 11 of them beside one that is measured and corrected, 100,000 shots took 22 s on a busy machine, against 0.1 s in the last release.
