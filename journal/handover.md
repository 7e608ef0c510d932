# Drains, standbys and stalls

## The problem

A provider had one process. With five windows open, its planned restart failed a script and terminated a job, although `may-stop` had said yes. A second process
evicted the first. A stall of its link for 8 s revoked all five windows and threw away a command of 20 s. A dead one idled its devices until somebody came.

## One rule

**A successor gets a device from the time by which the last incarnation must have let go of it, plus the time that its equipment takes to stop.** Each way in which an incarnation ends only brings that time forward.

| The holder | Has let go | The grid knows by |
|---|---|---|
| May be alive | 11 s after the present seal | Nothing |
| Is not heard | 11 s after the seal that took it for quiet | `AgentQuiet`, after 2 s of silence |
| Has died on this machine | Now | The lock on its trace in `/dev/shm` |
| Has handed over | Now, and its equipment is idle | `Handover` |

A [leap of logical time](bugs/a-leap-of-time-let-two-agents-drive-one-device.md) counts toward none of these. All of that is journaled, so the grid's host, which counts silence and tells standbys when to try, can be wrong without harm. A standby's start names the incarnation that it replaces, so of two only one wins.

## Why silence has two steps

A stall of 8 s, an idle epoch and a new connection take up to 10 s, so the hold is 11 s. A takeover may take 15.

| Option | Verdict |
|---|---|
| Raise both limits, and keep one step | Silence shows only that the agent is not heard. It may still hear, so its hold runs from the revocation: 11 + 11 s. |
| Trust that a replica which does not hear an agent stops sending it news | The leader may be cut off from the one replica that still does. |
| Renew the lease only by a journaled heartbeat | It is the same bound, but each idle agent would write to the journal for ever. |
| **Journal the silence early, and revoke nothing by it** | Chosen. It stops the lease, and any input of the agent undoes it. 2 + 11 = 13 s. |

Devices count as down after 14 s, so that a standby comes first and there is one fault. That is the cost: without a standby, a dead agent's jobs learn of it 9 s later than before. The time is refunded. A window that starts after the lease has stopped, and ends in those seconds, is [missed](bugs/windows-after-a-dead-agents-lease-waited-a-minute.md). A command of an earlier one gets `outcome_unknown` only a minute later.

## Handing over

The holder finishes its commands, releases its windows, waits until all its results are saved, and then journals the number of each window's next command. Cells know nothing of it. They
send a command until it has an outcome, so they send exactly those that have not run, however many a session has queued.

- **Cells could have told the successor,** by their first command without an outcome. A copy that lags would then have a command run twice.
- **A window that ends in the gap has nobody to close it,** and its commands would be `outcome_unknown` a minute later. The grid says `missed` instead. The successor reports the time before its first news as a lapse, for the same reason.
- **An idle provider looks free,** and would draw every request for any device. So a handover is an outage, but one that revokes nothing.
- **A drain is of a process, and is not in the topology.** A drained name would drain the standby too, and need `resume` after each restart.
- **All devices go together,** so those with short commands wait for the longest. Passing them singly would need two holders at once.
- **A start without `--standby` asks a live holder to drain.** As an eviction, the restart of a drained machine would have killed the work that its standby had just taken over.
- **SIGTERM still gives commands 3 s,** since service managers kill soon after. A device that is still busy is left out of the handover, and fares as in a crash.

`may-stop` first said yes, with a warning, for an agent that cannot drain. Scripts read no warnings, so it now waits until that agent has no window open. It also said yes for 1.5 s after a drained process had been stopped, which is just when a script asks again for the other machine. It now looks twice.

## Commands that outlive their agent

No grid can know whether a dead agent's equipment is still at work. Waiting for the window's end is always safe, but costs an hour's booking for a command of 10 ms, and any window that was granted
just after the death. Guessing from earlier commands' lengths is no proof. So the provider states `stops_within`. Simulated devices end with their process, and state 0.

The first default was the 5 s that `Run` has always had to return. That would have let a standby, with nobody watching, drive equipment that cannot be stopped. So where a provider has said nothing, any successor waits for the end of each window that
the lost holder had, or that was given up without its confirming that. An idle device has none. A start without `--standby` at first kept the 5 s of earlier releases, which [was unsafe](bugs/a-restart-met-running-equipment.md). No wait covers equipment that goes on past its window.

An agent that wakes from a pause used to spare its commands for up to 4 s more. It no longer does, since a standby may have the device. One that stays frozen is [a limit](limits.md#a-frozen-agent).

## Two processes with one certificate

A journal node keeps one link for each node, so a standby's would replace the holder's. A standby dials under a TLS protocol name of its own, and is known by a *seat*: an id with no role, which reaches
only the grid's host and the monitor. The last release refuses that name in the handshake. A certificate for each standby would have changed issuing, renewal, revocation and removal.
