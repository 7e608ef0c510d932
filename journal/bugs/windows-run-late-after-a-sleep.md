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

**Paused virtual machines.** One that is paused without its system's knowledge has not slept. When its clock is then set, that is a step, and nothing on the machine tells it from a wrong clock. Windows ran an hour late until the jump.
Now a replica whose clock steps over 5 s ahead hears the others again, as after a sleep. Seals are doubted while a majority of the replicas is that far ahead, and so are most of the cluster's different clocks, and at least two. A step vouches for nothing, so time waits to jump as before.
The tests are `TestNoWindowRunsLateAfterEveryVirtualMachineWasPaused`, `TestJobsGoOnAndDevicesWaitWhileEveryClockIsAhead` and `TestOnlyMostOfSeveralClocksPutTheTimeInDoubt`.

**What that costs.** Devices used to run on while every clock was wrongly ahead, and `TestJobsRunThroughWrongClocks` demanded that. The two runs look the same, so one promise had to go. An idle device is refunded and named by `reprise cluster`, while a window that runs an hour late is a wrong answer.

**What failed.** A first try doubted whenever a majority of the replicas was ahead. Under `reprise up` one wrong clock would then idle every device, and so would a bad time server that only the journal nodes use. After a true pause every right clock is ahead, so the workers' and agents' clocks now count too.
This doubt is judged anew for each seal. The replicas answer before the other machines are heard, so a lasting one would outlive their word.

**Limits.** Windows run late until most clocks have been set, and [on a single machine](../limits.md#paused-virtual-machines) until the jump.
