# One circuit on a served Aer took down all its provider's devices

- **Showed.** A valid circuit of 45 s had every device revoked after 30 s. An endless one did so for good.
- **Cause.** Aer holds the interpreter's lock while it computes, so no check was answered, and it cannot be cancelled.
- **Fix.** Local simulators run in a process of their own, which is killed if it computes on after its window. A backend of the provider's own gets such a process,
  which is never killed, if it shows no sign of equipment and nothing ties it to the provider's. See [isolated simulators](../isolated-simulators.md).
  Any Python provider in which no thread has run for two minutes exits, so that it is started again.
- **Test.** `test_an_endless_circuit_fails_only_itself`, `test_a_simulator_of_the_providers_own_holds_up_no_other_device`,
  `test_only_a_backend_that_nothing_ties_is_moved_unasked`, `test_a_provider_in_which_nothing_can_run_exits`.
- **Cost and limits.** Two more processes for each simulator. The next window's first command can wait half a second for the kill. A pool of native threads that a
  library started before `serve` is not seen, and a fork loses it; such a backend needs `isolated=False`.
- **Open.** A simulator that looks like equipment, or is a plain `Device`, is isolated only if it asks to be. If it holds the lock, the provider's other devices wait.
  No default can close that. What holds the lock is a call into native code, which a vendor's driver is too, and a driver that is moved loses its threads,
  and the locks that keep two devices off one instrument. The case `lab/watched` of the second test is expected to fail.
