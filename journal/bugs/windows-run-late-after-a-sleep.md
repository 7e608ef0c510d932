# Windows ran late after the whole cluster had slept

**How it showed.** Every machine was suspended together, as under `reprise up` on a laptop. After the wake, devices ran the next windows late by the length of the sleep, until logical time jumped.
That took a hundredth of the sleep and at least 30 s, or `reprise cluster accept-clocks`.

**Found by.** The author of the fix for [windows that ran late after a stop](windows-run-late-after-a-stop.md), while listing its limits. It has been seen only in the simulator.

**Cause.** Logical time runs on monotonic clocks, which leave out a sleep. To a running cluster that looks like wall clocks that have stepped ahead, and through those its devices must go on.

**Fix.** A control replica asks its system how long the machine has slept: `CLOCK_BOOTTIME` on Linux, `CLOCK_MONOTONIC_RAW` on macOS. After a sleep it forgets the others' clocks, and neither seals nor tells an agent
the time until it has heard a majority again. The sleep then vouches for those clocks, as `accept-clocks` would, so time jumps at once. It moves nothing by itself, since one machine's count of it may be wrong.

**Tests.** `TestNoWindowRunsLateAfterEveryMachineHasSlept`, `TestLogicalTimeJumpsAtOnceAfterEachSleep`, `TestPromisesHoldThroughASleep` and `TestOneMachinesWrongSleepMovesNoTime`. The first used to step the wall clocks alone,
and now also has each system report the sleep. No real machine has been suspended, and the macOS code has only been compiled.

**Cost.** Two system calls for each seal and each clock sample, and a round trip without seals after a wake.

**Limits.** A virtual machine that is paused without its system's knowledge has not slept. When its clock is then set, that is a step, and time waits to jump as the manual says. Nothing on the machine tells it from a wrong clock.
`TestNoWindowRunsLateAfterEveryVirtualMachineWasPaused` shows that, and is marked as a known bug.

**What failed for those.** We took a step of a replica's own clock for a wake, and doubted logical time whenever a majority was over 5 s ahead. That test then passed, and `TestJobsRunThroughWrongClocks` failed: no device gave a result while the clocks were wrong.
With `reprise up`, one wrong clock would do that. It was dropped. [No fix can end the limit](../limits.md#paused-virtual-machines).
