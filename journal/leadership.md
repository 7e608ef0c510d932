# Electing and replacing leaders

## Problem

No input should wait more than about 400 ms for a dead leader, nor 500 ms for a slow one. A starved machine must not elect
for ever, an idle node must use under 2% of a core, and one seed must give one run. etcd's Raft draws its election jitter
from global randomness, wants a steady tick, and never replaces a leader that still sends heartbeats.

The limits below are those of the first release. [slow-leaders](slow-leaders.md) and [fast-failover](fast-failover.md) say which have changed since, and why. [One rule](who-leads.md) has replaced those for slow and loaded leaders.

## No ticks

Raft is never ticked; the replica orders each heartbeat, campaign and quorum check itself. A leader's messages say when its
next heartbeat is due, so followers need no fixed timeout, and a quiet lane can slow down. Followers campaign in a fixed
order, 25 ms apart, which makes split votes rare. Simulated time from a crash to a new leader, busy lane: median 174 ms,
longest 201 ms of 20 seeds.

Five idle lanes with two entries a second each, on real sockets and files (two runs each, on a busy machine):

| Quiet heartbeat | Share of a core per node | Longest failover when quiet |
|---|---|---|
| 125 ms | 1.90%, 1.62% | 242 ms |
| 125 ms, all lanes at the same moment | 1.62%, 1.35% | |
| **200 ms, all lanes at the same moment** | 1.36%, 1.21% | 292 ms |

## Starved machines

The first backoff doubled the timeout while elections were frequent, and forgot one every 5 s. With every node frozen half
the time, for up to 400 ms at once, that gave 14 to 17 new leaders a minute, for ever: a controller that learns only from
elections settles at the rate at which it forgets them. Now a heartbeat or timer that uses up a third of the margin counts
too. The same runs have 0 or 1 a minute, and commit as many entries (about 3,000 of a possible 6,000). The cost is that
such a machine takes up to 2.4 s to replace a leader that is really dead.

## Slow leaders

We considered letting the leader judge itself. But it cannot tell its own slow link from two slow followers, and each
message that it would need takes the 200 ms in question. So followers decide. Every message carries an echoed time stamp
and the sender's write delay, which costs no extra traffic. A follower that finds its leader slow probes the others, and
campaigns at once if a majority agrees and could commit three times as fast. A full disk counts as a 10 s delay, so the
same rule moves the lead off it.

A factor of three was not enough hysteresis. With all disks equally slow (50 to 150 ms a sync), over 15 s and five seeds:

| Rule | New terms |
|---|---|
| the better of the last two writes, on both sides | 2 to 6 |
| the leader's better against the follower's worst of four (and, by then, five syncs to start a segment) | 3 to 7 |
| two syncs to start a segment | 1, in two seeds |
| the advantage must last for three of the follower's own commits | 0 |

The last rule adds a few milliseconds when followers are healthy. A leader whose syncs take 400 ms is replaced in 158 ms
(median). The lead returns to the preferred node only after 2 s below half the threshold, or about as fast as the present leader.

A handover ends the old leader's proposals for the whole term, even if it fails. Raft would let it resume, but the lane
removes duplicates at admission, and could then no longer tell which of its proposals were still to come.

## Loaded leaders

At ×15 on separate machines, followers kept taking over from leaders that were slow only from load ([scale.md](scale.md)). An idle
follower always looks three times as fast as a busy leader. We overloaded one machine to see what such a delay consists of. Timers
were 20 to 100 ms late and writes took up to 400 ms, so no single measurement would cover it.

| Idea | Verdict |
|---|---|
| Judge by the least delay in a window, as sickness is a floor and load is not | A standing queue is a floor too, and the window must be well under 500 ms |
| Judge a follower by its worst write of the last seconds | One slow sync on a follower would protect a sick leader for as long |
| Discount the lateness of the leader's timers | A process that is paused again and again would be excused |
| **Discount that lateness only as far as the actor was working** | Kept. It is exact for a busy lane, and blind to queues in the network or the log |
| **Remember a takeover that cured nothing** | Kept. It covers any cause, at the price of one trial |

The memory ends once leaders have been fast for 2 s, so a takeover that helped excuses nobody later. Both discounts lapse after a minute,
since a weak machine looks just like a loaded one. In simulation, with a delay that follows the lead and swings between 60 and 230 ms:

| New leaders in 50 s, 4 seeds | Before | After |
|---|---|---|
| The queue is in the lane's mailbox | 32 | 0 |
| The queue is in the network | 33 to 34 | 2: the trial, and the return to the preferred node |

A leader whose queue is 45 ms long, and which then falls sick, is replaced in at most 186 ms (200 ms added to its sends), 226 ms (paused)
or 283 ms (slow disk), in 6 seeds each. Once timers are over 100 ms late, the backoff for starved machines applies and it takes longer.
Our first model of load, one long turn after another, never caused a takeover even under the old rule. It takes a standing queue.

## A shorter wait on punctual machines

Nearly all of a failover was the 150 ms for which a heartbeat may be late. That suits a noisy machine and wastes time on a quiet one.
The wait is now three times the worst lateness of the last 30 to 60 s, from 60 to 150 ms. The leader states its own lateness too:
followers that have just replaced a stalling leader never see how late it was, and would replace it again after each return.

| Simulated, 20 seeds: median (longest) | Before | After |
|---|---|---|
| Leader crashes, or its sends take 200 ms more | 181 (193) ms | 82 (108) ms |

Two real clusters ran `corvane.json --scale 0.1 --duration 90 --node-faults` side by side, once, on a machine with a load average of 43 to 88.
Neither held a needless election. The longest route of the loop fell from 413 to 343 ms, and that of `stream` from 333 to 142 ms.

## Rivals

An audit on a machine with a load average of 60 showed a gap of 1.2 s between epochs when the control leader was slowed. Two terms
passed without a leader, and then the slow node itself won. Holding both followers up at the same moment reproduced that in simulation.

| Cause | Change |
|---|---|
| After a stall, all followers waited the same 50 ms, and so lost their order | The order is kept |
| Two that asked at once granted each other's pre-vote, and split the vote | With equal logs, the lower node ignores the other for 25 ms |
| A follower granted a pre-vote, heard a late message of the slow leader, and ignored the vote that followed | It honours the pre-vote |
| The slow leader has the longest log, so it won once deposed | A candidate three times as slow as the rest gets no pre-vote for 1 s |

From the end of the hold-up to a new leader, median and longest of 40 seeds: after a crash, 254 and 410 ms became 71 and 78; with a slow leader,
144 and 247 ms became 121 and 221. With all but the third change, one seed took 980 ms from the fault.

## Catch-up

Raft reads old entries synchronously, inside the leader's step. It accepts an empty answer, though, so a miss in the cache
returns nothing and asks another actor to read 4 MiB ahead. The leader's actor never waits for a follower's history.
