# Like circuits were routed differently

**How it showed.** Twenty translations of one circuit on six qubits gave nine layouts, with 39, 42 or 48 CX gates, and so different noise.

**Found by.** A review of the code against Qiskit's contract (by a model).

**Cause.** The Qiskit kit routed without a seed.

**Fix.** One set of options, with a fixed seed, makes every pass manager of the kit. The product transpiles nowhere else. The examples' own calls run as scripts, whose transpiler is seeded from the record.

**Test.** `test_like_circuits_are_routed_alike`.
