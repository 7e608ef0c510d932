# Windows run late after a long stop (open)

**How it shows.** The whole cluster stops for over five minutes, with a window booked in that time. Logical time [goes on from the last seal](clocks-ahead-at-a-start.md) for 30 s or more, or until `reprise cluster accept-clocks`.
Windows that come due meanwhile run inside their logical time, but late by the length of the stop, in real time that may be another job's or closed for maintenance.

**Why no rule closes it.** A true stop, and a brief one after which the clocks are ahead, give every node the same disk, the same readings and the same messages. So the cluster acts alike in both.
A window that comes due just after the start must run in the one, and must not in the other.

| Rule | After a true stop | With wrong clocks |
|---|---|---|
| Follow the clocks at once | Right | Every booking in the gap is lost for good, and all dates are wrong for a hundred times the gap |
| Go on, but keep devices idle until the clocks are believed | No device works for 30 s to 7 hours, and new jobs' commands fail | The same, until the clocks are set right |
| Keep only earlier bookings shut | Windows that are new or given back still run in others' real time | Those bookings are lost meanwhile |
| **Go on, and name the clocks** | Some windows run late | Right |

Only the last loses nothing that was booked, and an operator ends it with one command. A witness from outside would decide, such as a trusted time service, but the cluster has none.

**Tests.** `TestNoWindowRunsLateAfterATrueStop` is expected to fail. `TestWindowsRunWhileAStartsClocksAreStillWrong` is the same run, and demands the opposite.

For the same reason, clocks that are ahead are believed if nothing is booked in between. The simulator used to set such clocks right at any restart. It now leaves them, allows that one jump once a majority
may have restarted, and checks all promises through it: `TestPromisesHoldThroughAPowerCutWithClocksAnHourAhead`.
