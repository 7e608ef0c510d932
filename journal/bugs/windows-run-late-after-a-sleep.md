# Windows run late after the whole cluster has slept (open)

**How it shows.** Every machine is suspended together, as under `reprise up` on a laptop. After the wake, devices run the next windows late by the length of the sleep, until logical time jumps.
That takes a hundredth of the sleep and at least 30 s, or `reprise cluster accept-clocks`.

**Found by.** The author of the fix for [windows that ran late after a stop](windows-run-late-after-a-stop.md), while listing its limits. It has been seen only in the simulator.

**Cause.** Logical time runs on monotonic clocks, which leave out a sleep. To a running cluster that looks like wall clocks that have stepped ahead, and through those its devices must go on.

**What would close it.** Linux counts sleep in `CLOCK_BOOTTIME`, so a leader could tell the two apart and jump at once. It would also have to tell no agent the time until then. That has not been tried.

**Test.** `TestNoWindowRunsLateAfterEveryMachineHasSlept` is expected to fail.
