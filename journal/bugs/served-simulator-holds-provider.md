# One circuit on a served Aer took down all its provider's devices

- **Showed.** A valid circuit of 45 s had every device revoked after 30 s. An endless one did so for good.
- **Found by.** A tester of the second release, on the running system.
- **Cause.** Aer holds the interpreter's lock while it computes, so no check was answered, and it cannot be cancelled.
- **Fix.** Local simulators run in a process of their own, which is killed if it computes on after its window. See [isolated
  simulators](../isolated-simulators.md). Any other Python provider in which no thread has run for two minutes exits, so that it is started
  again.
- **Test.** `test_an_endless_circuit_fails_only_itself`, `test_a_provider_in_which_nothing_can_run_exits`.
- **Cost and limits.** Two more processes for each simulator. The next window's first command can wait half a second for the kill.
- **Limit.** A simulator of the provider's own is isolated only if it asks to be. If it holds the lock, the provider's other devices wait.
  `test_a_simulator_of_the_providers_own_holds_up_no_other_device` is expected to fail. A default that moved such backends
  [gave wrong shots](a-backend-forked-unasked.md), and was undone. [No default can end that](../limits.md#pythons-lock).
- **Found later.** When that default was undone, the only test of the kill after a quarter of a second's computing went with it. It is back as `test_a_simulator_that_has_heard_of_its_windows_end_and_computes_on_is_killed`.
