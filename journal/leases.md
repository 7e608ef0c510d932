# A window belongs to one incarnation

Commands ran twice whenever two incarnations of an agent knew one window. A restart revoked only what was 50 ms away, and the rest
was left to clocks. Two attempts to narrow that hole failed.

## At most once

| Option | Verdict |
|---|---|
| A new incarnation waits out the old one's lease | It trusts clocks, which a power cut sets back. |
| A cell binds each command to an incarnation, and holds it until its window is near | A part that is behind would miss its windows. A restart would also change jobs outside any fault's scope. |
| **The grid announces a window a second ahead, and a new incarnation revokes all that were announced** | Chosen |

A command belongs to one window id, and an agent runs only windows that a schedule naming it has had. Seals' times only rise, so the
proof needs no clock. A revoked window comes back under a new id by the path that outages use. Cells keep no new state.

The second spans an idle epoch and an election. A longer one would cost more commands at each restart.

## Only inside the window

An agent opens no window and starts no command once the horizon of its latest schedule has passed. That bounds old news, and three
rules deal with the time that is left. Four seconds later it [lets go of its devices](bugs/command-runs-on-without-news.md), and a successor waits for that.

| Change | Rule | Rejected |
|---|---|---|
| A window is given up with commands open, or after results without one | Its cell says so. Its time within five seconds stays closed to other jobs until the agent confirms. | Closing every released window: each loop of book, run and release would wait a second. |
| A movable window moves | The agent starts commands in it only on a schedule from when it can no longer move. | Recalling it first, which doubles the idle time of free-running devices. |
| Any other window moves | Only before it is announced. Such moves gain a second or more anyway. | |

Time that an agent lost is over when the grid learns of it. So the fault lists the jobs and refunds them, and acts on no process: a slow election
should not terminate a job with `abort`. The grid keeps ten seconds of ended windows, so that an agent cannot name jobs that it never served. An agent
that never returns is covered by the fault for its silence, or by its successor's start. Both reach back to a stop of the whole cluster, which the grid notes when a lease ends between two seals.

No workload plans such a fault, but a loaded machine can cause one. So the benchmark allows it only if each listed job uses a listed device, and either the run has node
faults or the provider saw that device idle in such a job's window, or down. Those results count against the limit on idle time.

## Sending commands

A copy sends a window's commands when it is announced, 256 or 2 MiB at a time, and again at 512 KiB a second while nothing moves. That follows the
latest marker, or the copy's own clock for 5 s after a marker is overdue, and not the cell. So a part that is busy or on the disk loses nothing. It changes no record, and holds under all rules.

## The switch

An incarnation that runs at the switch knows a quarter of an hour of windows. It forgets the far ones and confirms. Until then they count as announced, so
a successor loses them. An old agent never confirms: it counts as silent, and its next report is refused with the reason.

## Costs and limits

- Devices start nothing once the control lane has been down for a second.
- A restart revokes a second of windows, not 50 ms, and closes a device with a long window open for five.
- The first command in a movable window may wait an epoch and a trip to the cluster.
- A running command is lost once the control lane has been down for five seconds.
- A journal that loses committed entries, by `--accept-loss` or a restore, also forgets what it announced. So the jobs that it sets back [get no more device time](bugs/command-runs-again-after-a-recovery.md).
- A process that was replaced before the switch, and is still cut off, keeps its old windows.

## What a job sees in rarer cases

- On a device that a [provider's kit](../docs/providers.md#serve-your-own-devices) serves, an earlier window's command may be slow to stop. If yours waits 250 ms for it, or to your window's end, a `device_timeout` fault lists your job, and the wait is refunded. No process is told or terminated. After 5 s the device is down until that command returns.
- If you cancel, finish, or release a window with commands open, or after results without a command: up to 5 s of it stay closed to other jobs until the agent confirms, which usually takes two epochs.
- If your job's lane stalls or is down: queued commands still reach their agent for 5 s. After that, or with fewer than two copies of the job up, they fail with `window_ended` as their windows pass.
- If the cluster holds up a command or outcome while your device stands idle: up to a second of each stall is charged. So is all the time in which your own client is slow or cannot send.
- A line to the provider that takes over 0.4 s one way can log `agent_silent` faults. A simulated device always finishes its command when news stops.
- If an agent crashes, or its standby takes over without hearing from it, the windows that are open or start within a second are revoked. Commands that were sent after the last one that it began get `revoked`, and not `outcome_unknown`, if it restarts within a minute with the same `/dev/shm`.
- A command that finishes although its equipment was told to stop keeps its outcome.
