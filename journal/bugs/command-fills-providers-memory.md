# A command of 50 bytes filled its provider's memory

- **Showed.** Barriers across 65,536 qubits in a loop, or 200,000 shots of 16,384 bits, took gigabytes.
- **Found by.** A tester of the second release.
- **Cause.** A barrier counted as one operation, though the listing keeps each qubit. Python sent every shot in one line.
- **Fix.** Operands count against the limit on steps, and conditions have a limit on terms. Python counts shots itself, and streams them in
  pieces. A Qiskit backend refuses a result that could pass 2^27 bits, with the shots that fit.
- **Test.** `TestAShortCircuitCannotMakeAHugeListing`, `test_wide_shots_take_little_memory`.
- **Cost and limits.** A listing at the limits can still take some hundreds of megabytes.
