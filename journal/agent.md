# The device agent

## One driver interface for three users

Simulators that compute for seconds, a load generator whose devices produce a million results a second, and a
seeded simulation with one thread all need the same agent. Otherwise the benchmark and the simulation test code
that production does not run.

| Option | Why not, or why |
|---|---|
| Blocking calls on goroutines, as in QRMI | The seeded simulation cannot schedule them. |
| The driver posts messages to the agent | One message for each result, and a way into the actor from other threads. |
| **The agent polls** | A driver with no goroutines is deterministic. Batches follow the polling rate, and backpressure is just not polling. |

We built only the last. On one core of an AMD EPYC, it takes 9.1 million empty results a second from a driver to a
stand-in journal (`BenchmarkFreeRunningResults`). Polling costs a simulated command up to 1 ms.

## Late results: a watermark

A device may hold its results, and one produced inside a window must be delivered even after the window has ended.
A "hold" switch in the agent would have served the benchmark alone, and a fixed grace period would lose results
from a slow provider. Instead each result carries its time, and each poll says up to when the driver has reported.
The device changes owner on time, and only the closing item waits.

## At most once, with nothing on disk

Syncing each command id before running it would let a restarted agent carry on in an open window. But it adds a
disk write to every iteration of a variational loop, still cannot say whether the device ran the last command,
and trusts a disk that may come back old. So a restart is a new incarnation, and gives up open windows.

Within one incarnation, the danger is forgetting a window and then being told of it again, with its command count
back at 1. An agent whose clock is ahead closes a window that the grid still lists. So a closed window is remembered
until the grid's time has passed its end, and after that an update naming it is ignored. The agent's own clock
plays no part, since it can step back.

## The fault must arrive before the close

A failure goes to the control lane, and the window's closing item to a data lane. Sent together, the close would
usually win, and the program would see its time end rather than a revocation. So the close of a window that was cut
short waits until the schedule shows the failure applied, and takes that epoch as its causal epoch. During a
control-lane election, those closes wait; all other results keep flowing.

## No lease

This proved wrong, and semantics 3 has [leases](leases.md).

An agent that hears no updates keeps running the windows it knows. Stopping after a timeout would turn every long
election into idle devices. Granted windows never move, so the worst it can do is run a window that has since been
released or revoked, whose results the cell rejects by reservation id. Two incarnations that can reach the same
equipment are told apart by the fencing token.

## Do the tests bite?

We removed twelve of the agent's checks, one at a time. Tests failed for eleven. The twelfth (ignoring a command
whose number has passed) only saves memory, since such a command is never the next to run.
