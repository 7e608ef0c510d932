# A provider's pause failed a short command for good

**How it showed.** A command of 0.5 s failed with `the command needs more than its window of 2 s` when its provider's process was paused for 3 s, with or without the agent. Sessions do not repeat that error. It came 15 times in two fault runs of 200 s.

**Found by.** A tester, on the running system.

**Cause.** The agent assumed that a command which had been handed over early had computed ever since.

**Fix.** A command's runner adds up the time in which the agent did not poll it, or the device's process did not answer a ping. Gaps of up to 250 ms, or a quarter of the window, do not count. A command that so lost over a tenth of its window meets the window's end like any other, and a session tries it again. A simulated device leaves such time out of its pace. A line that says only that the command has started would miss a pause during it.

**Test.** `TestACommandIsNotBlamedForItsAgentsPause` and `test_a_command_is_not_blamed_for_its_providers_pause`.

**Cost.** The pipe to a Python provider carries a ping about every 50 ms of a command; either side may be of an earlier release, and then there are none. A device that is not isolated and holds Python's lock looks paused, so its overlong command fails as `window_ended` after [three tries](short-turns-used-up-a-commands-tries.md), not at the first. An isolated device's process [is pinged too](paused-simulator-blamed-the-command.md).

**Limit.** `test_a_device_that_keeps_the_providers_lock_is_not_taken_for_paused` is expected to fail. A signal would show that such a provider runs, but not whose call holds the lock, so the commands of its other devices would fail for good. [No observer can decide it](../limits.md#pythons-lock).
