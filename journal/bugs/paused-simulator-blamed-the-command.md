# A pause of an isolated device's process failed a short command for good

**How it showed.** A command of 0.5 s failed with `the command needs more than its window of 2 s` when only its device's forked process was paused for 3 s.

**Found by.** The author of the fix for [a provider's pause](paused-provider-blamed-the-command.md). A tester showed it on the running system.

**Cause.** Pings ended at the provider's own process. The forked one could not answer them, since a simulator holds the interpreter's lock while it computes.

**Fix.** A ping names its device. The provider sends that device's process `SIGURG`, and answers once a byte comes from its wakeup socket. Python writes that byte without the lock, so a process that computes answers, and a paused one does not.

**Test.** `test_a_command_is_not_blamed_for_a_pause_of_its_isolated_process`, and `test_an_isolated_process_that_keeps_the_lock_is_not_taken_for_paused`.

**Cost.** A signal about every 50 ms of a command.
