# A new leader within 60 ms

## Problem

A follower waited up to 20 ms for a heartbeat, 50 ms of grace, and a random 8 ms more. If the others' waits ended a moment after its own, they ignored it, and it asked again 50 ms later.
The winner then told only the producers that had once asked it who leads. Meanwhile, half of Raft's frames only brought news of a commit, or answered that.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How is a killed leader noticed? | Its connections close, and followers compare logs at once. If only one link broke, the others deny their pre-votes. | |
| And a silent one? | Every message promises the next within 12 ms, so entries serve as heartbeats. The least grace is 30 ms. | More heartbeats: each takes an answer. |
| Who stands? | The first in the fixed line, with no random wait, skipping nodes whose connections have closed | A successor that the leader names: the line already is one, and needs no message. |
| A request that comes early | The voter keeps it until its own wait ends. | Granting it at once, which would let one poor link depose a leader. |
| How do producers learn? | Each asks every replica of the lanes that it uses, once a second, so any winner knows them. | |
| News of a commit in a data lane | It waits for the next entry, or 12 ms. | Sharing a packet, as before, which saved no frame and no answer. |

The grace still grows with the lateness of timers, and to 150 ms for 5 s after an election, unless a closed connection caused that.

## Numbers

| Simulated, from the fault to a leader that serves | Before | After |
|---|---|---|
| Killed | 82 ms | 4 ms |
| Power loss, or 200 ms added to its sends | 82 ms | 44 ms |

Five replicas now exchange 8.8 frames for each entry, of which the entries and their answers are 8.

`corvane --scale 0.1` without its events, on three replicas and 6 cores of a busy machine, one run each. The faulty node led the control lane and a data lane. The later build also [runs ahead](fence.md). Neither held a needless election in that lane.

| Route p99 during the fault, ms | Before | After |
|---|---|---|
| None | 36 | 23 |
| Killed | 95 | 45 |
| 200 ms slow | 110 | 55 |
| Paused | 57 | 47 |
| The longest route of the run, which also had a slow disk | 410 | 127 |

The price is that a leader which stalls for 42 ms after some seconds of punctuality is replaced, where that took 50 to 70. A quiet lane still has a heartbeat only every 200 ms.

## On real processes

`reprise bench workloads/other/failing-leaders.json --journals 5 --replicas 5 --node-faults --strike-lane 1` has `corvane`'s load. It ran on an idle machine with 32 cores, once for each column, and was stopped before its checks.
Cells give the worst class's route p99 in the second of the fault, in ms. Calm seconds had 13 to 25. No run held a needless election.

| The leader is | Control lane, `ba115415` | Data lane, `ba115415` | Data lane, `73af4d91` |
|---|---|---|---|
| Killed, twice | 17, 19 | 74, 65 | 40, 49 |
| Paused | 17 | 126 | 70 |
| 200 ms slow | 20 | 115 | 73 |
| The longest route of the run | 46 | 137 | 81 |

In the last column, a follower stood after 42 ms of silence. In traces on a busier machine, it led 3 to 14 ms after it stood. The rest is the backlog. The traces also showed:

- **One stall kept the grace long for a minute.** A leader stated its longest delay of the last 30 to 60 s, so a follower once stood only after 124 ms. A single stall now counts for 3 to 6 s, and the second longest for 72.
  Counting only that let a leader which stalls every 12 s lose the lead twice, so a stall that has cost the lead counts twice.
- **A killed process closes its connections late,** after 38 and 78 ms on a busy machine. We suppose that the kernel frees its memory first. Silence may then be noticed sooner. The gain for kills above is not the grace's, and was not traced.
- **Producers bounced during a handover.** Each of the two replicas named the other, and each turn sent all open offers again. A producer now stays with the successor. That gain was not timed by itself.

## What failed

- **No longer grace after a single election.** A load that began soon after the start then moved the lead twice.
- **Standing as soon as a majority had compared logs.** The longest log could answer last, and lose. The rest now get 8 ms.
- **Direct I/O for the log.** With five writers of 22 MB/s on one disk, a sync took 0.32 to 0.40 ms over zeros, and 0.33 to 0.47 with `O_DIRECT` and `O_DSYNC`. Without the zeros it took 0.6.
