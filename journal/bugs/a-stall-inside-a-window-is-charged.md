# A stall of the workers inside a window is charged

**Open.**

**How it shows.** A job runs commands in a loop, in a window of 20 s, and all workers are down from 2 s to 14 s. The device stands idle for 12 s, the job pays all 20 s, and no fault is logged. Had the window ended during the stall, it would have been refunded.

**Found by.** A tester, on the running system.

**Cause.** An agent reports idleness only [when a window closes](long-stall-costs-windows.md), so nobody hears of a wait that has ended.

**What was tried.** In [a patch](../experiments/late-commands.patch), the agent remembers the times of recent seals, and reports a command of an old epoch for which its device has waited a second or more. The grid logs a fault, and refunds that time.
The test below then passes, as do the simulator's other tests of stalls, workers and failovers. But any worker that lags by a second would raise a fault for each command, and neither the whole simulator nor real processes have been run with it to the end. It came too near the release, and was left out.

**Test.** `TestAStallInsideAWindowIsAFault`, expected to fail.
