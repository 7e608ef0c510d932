# Windows ran late after a long stop

**How it showed.** The whole cluster stopped for over five minutes, with a window booked in that time. Logical time [went on from the last seal](clocks-ahead-at-a-start.md) for 30 s or more.
Windows that came due meanwhile ran inside their logical time, but late by the length of the stop, in real time that may be another job's or closed for maintenance.

**Found by.** The author of the fix for clocks that were ahead at a start, while weighing its cost.

**Cause.** A true stop, and a brief one after which the clocks are ahead, give every node the same disk, the same readings and the same messages. So the cluster acts alike in both, and it ran its devices in both.

| Rule | After a true stop | With most clocks wrong |
|---|---|---|
| Follow the clocks at once | Right | Every booking in the gap is lost for good, and all dates are wrong for a hundred times the gap |
| Go on, and name the clocks | Windows run late | Right |
| Keep only earlier bookings shut | Windows that are new or given back still run in others' real time | Those bookings are lost meanwhile |
| **Go on, and keep devices idle** | Devices idle until the jump | Devices idle until the clocks are set right, and later bookings stay |

Only the last runs nothing at a wrong time and leaves nothing wrong for good. A true stop is also far more common than a majority of wrong clocks.

**Fix.** From semantics 3, a start that goes on from its last seal, behind its clocks, marks each seal as *doubted* until a majority of the clocks is at most 5 s ahead. The mark passes to the next leader by the
seals and the clock samples, and to agents with their schedules. An agent then opens no window and starts no command. It reports that time as a [lapse](../leases.md) every 2.5 s, so the jobs that lose any are told and refunded.

**Tests.** `TestNoWindowRunsLateAfterATrueStop`, `TestPromisesHoldThroughALongStop` and `TestTimeThatIsLostWhileTheClocksAreInDoubtIsToldAndRefunded`. Every seed now holds each window and command
against true time, which only runs without faults did, and `TestAWindowThatRunsLateIsNoticed` plants the bug. An earlier test, that windows run while a start's clocks are still wrong, demanded the bug's own run, so it is now `TestWindowsRunOnceAStartsClocksAreSetRight`.

**Cost.** No device works for a hundredth of the stop and at least 30 s, unless an operator runs `reprise cluster accept-clocks`. That is 36 s after an hour, and 5 minutes after a night. Commands fail whose windows pass meanwhile, also those of new jobs.
A doubted seal has one more byte, and an agent must heed a new field.

**What failed.** The agent first reported its devices as down, so that new bookings would wait. But an outage revokes the windows that are near, and so those that time then jumped into, or that came just after the clocks were set right.

**Limits.** A [sleep](windows-run-late-after-a-sleep.md) of the whole cluster needed a fix of its own.

Clocks that are ahead at a start are still believed if nothing is booked in between, and the simulator allows that one jump: `TestPromisesHoldThroughAPowerCutWithClocksAnHourAhead`. That breaks no promise. Time neither stops nor goes back,
no window is missed or late, and it takes a majority of wrong clocks, for which the manual names this jump. Nor can a rule avoid it: such a start is the same as one after a true stop, which has to reach the clocks' time in the end.
Waiting first would only put the jump off, and idle every device after each night's stop.
