# A served backend swapped two measurements into one bit

- **Showed.** A circuit that writes a bit twice gave the first value on a backend with a coupling map.
- **Found by.** A tester of the second release.
- **Cause.** Qiskit's routing reorders such measurements, and the agent transpiles unasked.
- **Fix.** Before it transpiles, the agent puts a barrier wherever a bit is written again. Of 400 generated circuits 11 were wrong without
  it, and of 1,500 none with it.
- **Test.** `test_routing_keeps_the_last_measurement_into_a_bit`.
- **Cost and limits.** A researcher's own `transpile` still has the fault.
