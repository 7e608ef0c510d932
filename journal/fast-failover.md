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

The price is that a leader which stalls for 42 ms after half a minute of punctuality is replaced, where that took 50 to 70. A quiet lane still has a heartbeat only every 200 ms.

## What failed

- **No longer grace after a single election.** A load that began soon after the start then moved the lead twice.
- **Standing as soon as a majority had compared logs.** The longest log could answer last, and lose. The rest now get 8 ms.
- **Direct I/O for the log.** With five writers of 22 MB/s on one disk, a sync took 0.32 to 0.40 ms over zeros, and 0.33 to 0.47 with `O_DIRECT` and `O_DSYNC`. Without the zeros it took 0.6.
