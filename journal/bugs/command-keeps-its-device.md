# A command that never ended left its device up and useless

- **Showed.** After `command.check(inf)`, every later command got `window_ended`, with no fault.
- **Found by.** A tester of the second release.
- **Cause.** Encoding the refusal failed inside an `except`, so the call was never answered. Nothing reported a device that an abandoned
  command still kept.
- **Fix.** Every call gets a last line. A device is down from 5 s after its command was abandoned until that returns, so later windows are
  revoked and refunded.
- **Test.** `test_a_late_shot_and_an_endless_estimate_fail_nothing_else`, `test_a_device_is_down_while_a_command_outstays_its_window`.
- **A second case.** A window within those 5 s still lost its time without a fault. The provider kit now tells its agent how long a command has waited for another window's.
  From semantics 3 the agent journals that as `HeldUp`, if it was 250 ms or lasted to the window's end. The grid refunds it, and lists the job in a `device_timeout` fault that acts on no process.
  To take the device down sooner would have terminated jobs under `abort` whenever a provider needs a second to cancel a command.
  `TestAWindowThatAnOutstayingCommandTakesIsAFault` and `internal/core/grid/testdata/receipts.txt` show it. On real processes, a window of 10 s that waited 2 s was charged 8.04 s.
- **A third case.** The wait is reported when it ends. A job that gave up after 2 s and released its window paid for those, and no fault listed it. A tester of that fix showed it on the running system.
  For 10 s the grid now remembers what was paid for a window that is given up with a command out. The same transcript shows it.
