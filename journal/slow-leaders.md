# Leaders that are only a little slow

## Problem

A leader counted as slow above 50 ms ([leadership](leadership.md)). With 20 ms added to its sends it stayed for good, and a linked route
paid those 20 ms eight times. The aim was a route p99 within 1.5 times calm from one second after any one journal node slows by 5 ms or more,
and a stall of at most 150 ms when a leader dies. But a calm round trip is 2 ms with a p99 of 5, and every leader looks slow under load.

This is the cheap step: it changes who leads, and not what a route waits for. Its measures remain, but [the leader now decides](who-leads.md).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Slow against what? | The follower's own time to commit without the leader, from probes of the others | A lower fixed limit, which cannot suit both 2 and 20 ms between machines. The leader's own past, which cannot tell it from a slow follower |
| Which samples? | Floors: every message for 250 ms must be slow. A fault lifts all samples, and noise only some | Means or percentiles, which load raises. We did not build them |
| Lost packets | The kernel's count of repeats on each link, at most one for each 20 ms so that a burst is not a lossy link | Timing. On paper 2% loss adds 0.2 ms to the mean, and its long stalls are too rare to show within a second |
| How to replace | A handover, which loses no entry | A takeover, which is kept for a leader that does not answer in time |
| Who stands after a death | The longest log. Followers compare theirs during the second half of the wait | The fixed order alone: with five replicas a shorter log can win |
| How producers learn | The winner tells them all | Polling each 25 ms: 8 to 36 ms in six simulated runs, against under 2 |
| The client's gateway | It times empty calls to its node and to one other | Racing real sends, which doubles work and closes the loser's connection |

Replies already come from two gateways at once, so those streams stay where they are.

A delay of 200 ms begins as 200 ms of silence, which no follower can tell from death. It therefore causes an election, and loses the entries on their way.

## Measured

`corvane.json` without its events, `--scale 0.5 --journals 5 --replicas 5 --lanes 5`, on one otherwise idle machine. The faulty node led the
control lane and one data lane. Route p99 in ms from a second into the fault; every check passed. Neither build runs ahead of the commit.

| Fault | c6dcfcc, which leads as the release does | 986cf4b |
|---|---|---|
| None (three runs) | 25 to 32 | 25 to 27 |
| 5 ms added (one run) | 51 | 24 |
| 20 ms added (one run) | 116 | 24 |
| 200 ms added (one run) | 24 | 26 |
| Slow disk (three runs) | 23 to 25 | 24 to 25 |
| Cut off: p99 of that second (three runs) | 108 to 151 | 57 to 88 |
| Slow disk: p99 of that second | 55 to 98 | 80 to 118 |
| System cores | 12.3 to 12.5 | 12.6 to 12.7 |

The cores went up by 2%, probably for heartbeats that are twice as frequent. In three more runs the host was starved, with calm p99s
of 60 to 430 ms, and no leader was asked to hand over. With `--round-trip 20ms --slow-by 20ms`, one run on a busy machine had 205 ms against a calm 217.
On separate machines, 5 ms, 20 ms and 2% loss each led to a handover in 0.3 to 0.5 s (one run each).

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| Linked routes stalled for 167 to 209 ms at a death, though the election took under 100 | A worker with nothing to send had not asked who leads, so the route's next step waited for the dead leader again | The winner also tells idle producers |
| 275 ms at a power loss on separate machines | Probably one late heartbeat in an earlier test, which held the wait at 150 ms for up to a minute | Late heartbeats are forgotten after 5 to 10 s. A pre-vote already guards against one poor link |
| A node that had returned got the lead, and gave it up 40 ms later | Agents never took back their report that it was unreached | They do |
| A worker that had been cut off moved two leads on its return | It reconnected to the replicas one by one, and named the rest | A node that lost all its links names none for 4 s |
| At 20 times the load on separate machines: about 100 moves in 25 s, and a collapse | Links that were full stalled for 100 to 200 ms. Three rules moved the lead, and only one backed off, slowly | One count of moves for all rules, in which a short reign counts three times. A delay that passed by itself doubles the wait. A handover gets more time before it is forced |

After those changes, and with copies that run ahead, the longest route through a cut, a kill and both returns was 93, 112 and 95 ms
(`--scale 0.25`, three runs on one busy machine).

Moves of the lead in 30 simulated seconds, without that count and with it (`-run DieDown`):

| Trouble that follows the lead | Without | With |
|---|---|---|
| The leader's link fills for 150 to 300 ms every few seconds | 14 to 17 | 4 |
| Some worker always reaches another replica better | 151 | 10 |

The price is that a lane whose lead has moved often takes up to 4 s to leave a leader that is really slow.
