# Routing a circuit froze a provider

**How it showed.** A loop of 90,000 gates between distant qubits took down the provider's other device, and ended its process after two minutes.

**Found by.** An independent tester (a model).

**Cause.** The kit routed in the provider's process, and Qiskit keeps the interpreter's lock meanwhile.

**Fix.** A routing that may be long has a process of its own, which ends with the window. A result of over 32 MiB is refused.

**Test.** `test_a_long_routing_has_a_process_of_its_own_which_ends_with_the_window`.

**Cost.** Such a circuit takes about a second more. A target that another process cannot load is still routed in the provider's.
