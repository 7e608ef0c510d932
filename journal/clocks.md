# Logical time through wrong clocks

## Problem

A seal's time was the leader's wall clock, checked against the lower median of the replicas', and at least 1 ns after the seal before.
That guards against one clock that is ahead, and nothing else. On real processes with a skewed `Now`, time stood still, while the cluster reported no problem:

| Fault | Stood still for |
|---|---|
| All clocks a year ahead for 3 s. Under `reprise up` that is one clock. | A year, across restarts |
| All clocks step back an hour | An hour |
| One follower an hour behind, and the other down | As long as that lasts |

Timers, checkpoints and archiving all hang on logical time. A jump forward does its harm even if time then goes on: every booking of
the coming days is missed, every timer fires, and streams and request ids are forgotten.

## Options

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Follow jumps, and go on by the monotonic clock after a step back | No freeze, but 3 s of a wrong clock wipes the calendar and leaves every date wrong for good |
| Never jump; slew both ways | A laptop that slept for 8 hours is wrong for a month at 1%, and faster slewing distorts every timer and window |
| Jump only on an operator's command | Safe, but the laptop needs an operator |
| Jump once the clocks have agreed for a fixed time | Any time that suits a correction of seconds lets a wrong year through |
| **Wait a hundredth of the gap, then jump; slew back at 1%** | A wrong clock moves time by at most 100 times as long as it lasts. An hour takes 36 s, a night 5 minutes, a year 3.65 days. Timers keep their true rate meanwhile. |

Logical time runs on the leader's monotonic clock. Replicas learn it from the samples that they already exchanged, as a lower bound,
since delay can only make a sample early. A new leader may therefore step up to 5 s forward at once. With two readings that disagree, no
majority bears out any correction, so there is none. None of this is a rule of the machines: a seal's time is an input, and the semantics did not change.

Agents compared windows with their own clocks, which is useless once logical time may differ from every wall clock. They now ask the
leader four times a second, and correct their offset only as far as the round trip proves it wrong. A right clock is never corrected, so the network adds no jitter.

## What failed

The agent at first followed its wall clock until the first answer came. In 5 of 917 seeds the simulator's check fired, and in the two that we read, clocks had
jumped in the first 200 ms, between an agent's first schedule and that answer. The clock is now fixed at the first schedule, and 1,500 seeds pass.

A new leader can be behind the time that its predecessor told, and the agent then stepped back too. In one seed a window that had ended took results
again, after the next window's. An agent's time now stands still until it has made up for such a step.

## Measured

One run of `reprise audit`, on a machine with a load average of 25 to 45. The longest route was 15 ms with all clocks a year ahead, 65 ms with all an hour
behind, and 125 ms with one behind and one killed. With one wrong clock on a leader, follower, worker or agent, it was 15 to 26 ms.

## A start with wrong clocks

Control replicas that all start afresh cannot tell wrong clocks from a long stop. They took the clocks' word, and a year's error would then have taken a century to go.

| Option | Verdict |
|---|---|
| Never believe a stop; wait a hundredth of it | Every morning, a laptop's dates are wrong for ten minutes, and then its first windows are jumped over |
| Refuse to start | The main job stops for a doubt about the date |
| Count the stop by the kernel's time since boot | Exact, but a reboot is when clocks go wrong |
| Believe up to 30 days; past that, go on from the last seal and say so (chosen) | Wrong years, the usual error of a dead battery, do no harm. A true stop that long takes one command. |

The command journals the operator's own time, so it survives a change of leader, and does nothing for clocks that are further ahead than that.

A start that went on from exactly the last seal gave out time that agents had already used. In one seed of 600, a power cut took the agents too and set the clocks
back, and a window ran twice. Such a start now skips a second, which covers an idle epoch and an election.

| Option | Verdict |
|---|---|
| An agent opens windows only a fixed time past the last seal that it has heard, and its restart revokes that far ahead | The only one with no hole, but devices would idle through every outage of the control lane. Not built. |
| Agents keep their time on disk | They have none |
| Skip a second (chosen) | Each such start misses a second of windows |

## What remains

Before [leases](leases.md), an agent that runs on for over a second after the last seal, and then restarts while logical time is behind what it had reached, can open a window again.
After a true stop with bookings in it, [devices idle until the jump](bugs/windows-run-late-after-a-stop.md).
Clocks that are up to 30 days ahead at a start, or any amount at the founding, are believed. Logical time that is ahead comes back at only 1%,
though timers go on and the cluster names it. The wait for a jump begins again with each leader.

## The rule for a tie at a start

If a journal node is down at a start and the others' clocks disagree, the clock with which most of the cluster's other machines agree counts twice. Those are the workers' and agents', and nodes on one machine count once.
Failing that, a clock that is behind the last epoch is the wrong one. Otherwise the start waits 10 s, goes by the earlier clock, and keeps every device idle while the later is over 5 s ahead. `reprise cluster` says so.

## How logical time follows the clocks

| When a majority is | Logical time |
|---|---|
| Up to 250 ms ahead, or 5 s as a new leader takes over | Follows at once |
| Further ahead | Waits for a hundredth of the gap, and at least 30 s, and then jumps. Windows that it jumps over are missed. Meanwhile every device is idle, if they are over 5 s ahead, and so are most of the cluster's machines, and at least two. |
| Behind | Runs 1% slow until they meet, which takes 4 days for an hour |
| Ahead when the whole cluster starts | Jumps at once over a stop of up to five minutes. The limit is 30 days if no window is booked in the stop, after a recovery or restore, or before semantics 3. Otherwise it goes on from where it stopped, and waits as above. Until it jumps, or the clocks are set right, **every device is idle**. Windows that pass meanwhile fail their commands, and are refunded by an `agent_silent` fault about every 2.5 s. |
| Behind its last epoch when the whole cluster starts | Goes on from 1 s after that epoch. If they are over 5 s behind, every device is idle until they are set right, or for 30 s. |
| Ahead because the machines have slept | Jumps at once, on Linux and macOS. Windows that it jumps over are missed. |
