# One feed and one account for each worker, lane and beat

## Problem

At `09fbddb7` the cluster paid for events, and not for messages. It took 4.7 cores at a hundredth of `corvane`'s load. At the full load it sent 148,000 frames a second, of which
47,500 were feeds and most of the rest answered them, because each copy of each shard had a conversation of its own. A marker alone made 48 feeds.

A [prototype](experiments/inlane.patch) with real cells, syncs and TLS, but no elections, grid or gateway, compared the designs at that load on 14 cores:

| Design | Cores | Route p99, ms |
|---|---|---|
| Three workers a lane, one feed each, a 4 ms beat | 7.1 to 7.7 | 23 to 33 |
| A goroutine and a report for each shard | 8.8 | 35 |
| A polled event loop | 7.2 to 7.4 | 33 to 40 |
| Replicas run the cells, which puts researchers' code in the journal's process | 6.5 to 6.8 | 24 to 30 |

On 32 idle cores, with one lane and a 1 ms beat, it had a p99 of 12 to 13 ms on 8 to 9 cores.

## Design

A worker has one **tap** for each lane. The leader sends it whole entries, and it finds the inputs in each once, and puts the entry in a **window**. Each copy reads the window with a cursor, from its own thread.
The tap gathers the copies' vouches and digests into an **account**, and deals out the leader's answers, which come every 10 ms in a feed's packet. Markers wait for the beat.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What if one copy is slow? | Credit follows the foremost copy. One that falls 4 to 16 MiB behind is fed apart by a follower, until its next entry is in the window again. | Credit for the slowest stops the worker. Pushing entries into mailboxes has no bound. |
| Who feeds a worker that returns? | A follower, at the pace of the hindmost copy, and a step further at each tick | At the foremost's pace an idle shard runs away, and the follower reads the lane sixteen times. |
| How do shards share threads? | Each stays an actor. The goroutine that reads a feed starts one more for each 400 µs of their usual work, and all take the next shard that is left, longest first. | With fixed groups, a shard waited behind its group's longest turn. |
| When does an account leave? | When one of those goroutines runs out of shards | Exactly one a beat would wait for the slowest shard. So a busy worker sends about four. |
| What if a worker has few of the shards? | The entry is sifted once for that worker. | Whole entries would multiply the leader's bytes by up to 16. |
| Which workers? | The one with most copies that stays under half of its cores and a quarter of its memory. One chooser serves every new copy. | A count of seats for the lane needs state and its own hysteresis. |

Packing has a price. A sudden heavy load lands on three workers, and spreads only once it is measured, 2 s later. A dead worker's 16 copies all start again on one other.

## Measured

`reprise bench workloads/corvane.json --journals 5 --replicas 5 --duration 10` on 32 virtual cores that ran nothing else. Each figure is one run, and all passed every check.
Every row has [running ahead](fence.md), so the feed's gain by itself was not timed. Rows marked † had probes that timed every turn, which cost some processor time.
The host took up to 70 s of processor time from some runs, and the worst figures are from those.

| Variant | Route p99, ms | Cores | Frames, packets a second |
|---|---|---|---|
| Fixed groups of shards, three lanes † | 137 | 16.5 | 58,000, 36,000 |
| The same with a 2 ms beat and longer turns † | 24 | 16.2 | 59,000, 41,000 |
| Fixed groups, one lane † | 25 | 13.6 | 40,000, 28,000 |
| The same with a fixed beat of 1 ms; of 0.5 ms † | 25; 25 | 13.9; 13.8 | 42,000, 29,000; 46,000, 30,000 |
| Shards taken in turn, one lane, with both changes that [lost](#what-lost) | 25, 18; and 58 † | 15.1, 13.5; 13.4 | 45,000, 31,000 |
| The same without one of them; without the other | 20; 20 | 13.8; 13.7 | 44,000, 30,000; 46,000, 31,000 |
| With both, a goroutine for each 200 µs, and a fixed beat | 18 | 14.3 | 49,000, 35,000 |
| With both, a 1.5 ms beat, and one offer a beat from each agent | 24 | 13.7 | 40,000, 29,000 |

`09fbddb7` has 32 to 90 ms on 17 cores. One lane saves nearly three cores, and it also won at `--scale 2.5`, with 92 ms against 273 †. So a single machine now gets a lane for every 24 cores.
`bench-loops --jobs 90` has a p99 of 5.4 ms.

### What limits it

- **At the usual load, commits and wake-ups.** A commit takes 3 ms, and 7 at the p99. A linked route also visits the workers three times, for about 2.5 ms each. No beat changed that by more than the noise.
- **At `--scale 2.5`, one cell and the cores.** The `wide` job is a single cell that needs most of a core. In a run on a contended host it fell 3 s behind. It came back from another thread after every
  half millisecond, so a cell that is 15 ms behind now stays for 4 ms. With such a job on 8 busy cores, that took its p99 from 849 and 2,100 ms to 403 and 445.
- **For `stream`, the cores.** `--scale 4` had 228 ms on 22 cores. `--scale 6` on three lanes † took 26 cores, fell 5 s behind and [failed two checks](tuning-the-route.md#overload-loses-nothing-but-fails-a-check).
- **Copies still save a checkpoint together.** A cell must be saved before it enters the next epoch, so staggering that needs a copy of its state.

### What lost

[The patch](experiments/punctual-rounds.patch) has both. Go's timers wait whole milliseconds in an idle process, and a kernel timer took a wait of 300 µs from 1,107 µs to 360.
But a loaded node is woken by packets anyway, and no route gained until [closed loops were timed](where-routes-wait.md#the-usual-load). Letting only a round's last goroutine send the account saved about 3% of the packets, which was not worth having shards wait for each other.

## Faults

`internal/exec/copies/window_test.go` runs real feeders, a tap and copies through losses, stuck copies and restarts. The simulator's faults see each part of an account as if it travelled alone,
so its scenarios still strike one copy's vouches or digests.

The control lane's leader now asks its other replicas for the reports of a lane that it does not hear. Under a one-way cut, hashes wait under a second, where they waited 3.4 s.

## Trips and forwarding in force

- In a heavy lane with five replicas, the leader sends to two followers, and each passes the entries on to another. On separate machines, [they also feed the workers](separate-machines.md).
- A worker with under half of a lane's shards gets whole entries [while some link has room](wide-lanes.md). Otherwise it is sent only their committed inputs, which adds a round trip to each step.
