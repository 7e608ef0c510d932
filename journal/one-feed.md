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

## Faults

`internal/exec/copies/window_test.go` runs real feeders, a tap and copies through losses, stuck copies and restarts. The simulator's faults see each part of an account as if it travelled alone,
so its scenarios still strike one copy's vouches or digests.

The control lane's leader now asks its other replicas for the reports of a lane that it does not hear. Under a one-way cut, hashes wait under a second, where they waited 3.4 s.
