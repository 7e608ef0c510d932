# Arrival stamps or lockstep

What one cell sends to another is derived, so only its arrival needs a record. We stamp it in the destination's lane. Calvin's way
records nothing: crossings of epoch e are delivered at marker e + K, and nobody passes that marker until everybody has finished e.
Less in the journal is better, so the question was what the stamps buy, and whether lockstep should run at least inside one split
job, whose parts wait for each other anyway.

Early trials only argued it: if each of 400 nodes is late in 0.1% of epochs, a third of epochs stall, and at 25 to 95 µs a frame,
all-to-all would need more than a core of each node.

## The experiment

[experiments/lockstep](experiments/lockstep) runs the real grid, cells and benchmark program under both rules, in virtual time, so
every run gives the same figures until fuel prices change.

    go run ./journal/experiments/lockstep shared    # or split, or ceiling

The rest is a model. A node has one core, a fuel is 1 ns, and a frame costs 25 µs at each end. A hop takes 1 ms, the way through a
lane 5 ms, and an epoch 10 ms. Lockstep sends crossings straight from node to node. Its word that an epoch is finished goes
*all-to-all*, or is *relayed* by a coordinator for one more hop. *Hiccups* stop each node for 50 ms in 0.1% of epochs. A *slow* node
has 200 ms added to all it sends. Inputs are client messages, so no bookings are made; those would need stamps under either rule.

Three things that the model leaves out:

- Lanes cost no processor time, which flatters stamps. Both sides pay the 16 fuel for each byte that crosses, which exists only to
  protect the lanes, and so is unfair to lockstep's ceiling.
- Each cell has one copy. A second would hide a slow node under either rule, but not a cell that is late because it has much to do.
- The slow node also waits for its own word, which doubles lockstep's slowdown. It would fall behind without that too.

## A grid with a shared service

Half of the jobs call a service on each input, and half talk to nobody. The load grows with the nodes, at 360 messages/s each.
Route waits are p99 in ms, linked / unlinked. "Behind" means that the wait grew all through the run, past 18 s after 4 s of load.

| Nodes | Trouble | Stamps | K = 1, all-to-all | K = 1, relayed | K = 3, relayed | K = 25, relayed |
|---|---|---|---|---|---|---|
| 4 | none | 17 / 7 | 28 / 8 | 29 / 9 | 67 / 7 | 507 / 7 |
| 40 | none | 17 / 7 | 37 / 16 | 35 / 14 | 67 / 7 | 507 / 7 |
| 400 | none | 17 / 7 | 4,984 / 4,942 | 36 / 16 | 67 / 7 | 507 / 7 |
| 4 | hiccups | 21 / 7 | 32 / 14 | 36 / 16 | 70 / 7 | 507 / 7 |
| 40 | hiccups | 31 / 7 | 80 / 64 | 79 / 61 | 97 / 36 | 507 / 7 |
| 400 | hiccups | 17 / 7 | behind | 2,879 / 2,859 | 267 / 208 | 507 / 7 |
| 4 | one slow | 417 / 207 | behind | behind | behind | 707 / 207 |
| 40 | one slow | 417 / 207 | behind | behind | behind | 704 / 207 |
| 400 | one slow | 17 / 7 | behind | behind | behind | 507 / 7 |

With stamps, only routes that touch the slow node wait, and at 400 nodes they are under 1% of all. Under lockstep, jobs that talk
to nobody wait with the rest. K must exceed the worst delay of any node, and every call then pays 2K epochs, always. All-to-all
kept the busiest of 400 nodes at 95% of its core, against 6% with stamps.

At 400 nodes the lanes took 2.2 MB/s of inputs. Stamps added 0.56 MB/s, and carried bytes 1.8 MB/s, which the archive drops.

## Inside one split job

One part on each node, and K = 1, all-to-all, which is lockstep at its best. Waits are p50 / p99 in ms.

| Job | Parts | Stamps | Lockstep | With hiccups, p99 | Inputs | Stamps add | Carried bytes add |
|---|---|---|---|---|---|---|---|
| `wide`, fan-out 16 | 4 | 17 / 17 | 24 / 30 | 17 against 30 | 0.07 MB/s | 0.16 | 1.6 |
| | 16 | 17 / 17 | 24 / 36 | 55 against 64 | 0.29 MB/s | 2.0 | 8.3 |
| | 64 | 17 / 17 | 27 / 39 | 63 against 141 | 1.2 MB/s | 8.5 | 35 |
| `pipeline`, 4 crossings | 16 | 27 / 27 | 44 / 49 | 27 against 77 | 0.18 MB/s | 0.17 | 0.67 |

With one slow part, lockstep fell behind in every case. Stamps gave a p99 of at most 417 ms, and 27 ms where the route did not
use that part.

The most that `wide` carried with a p99 within 50 ms, by bisection to about 3%:

| Parts | Stamps | Lockstep | Journal with stamps | Journal with lockstep |
|---|---|---|---|---|
| 4 | 1.22M messages/s | 1.16M | 85 MB/s | 3.2 MB/s |
| 16 | 4.36M | 3.83M | 435 MB/s | 11 MB/s |

## Decision

Stamps everywhere. Inside a split job **lockstep wins on bytes and loses on waits**. For `wide` it writes 25 to 39 times less to
the lanes, and 3 to 8 times less to the archive. It adds 13 to 22 ms to the p99, which alone breaks the goal of 20 ms, carries 5
to 12% less, and lets one late part stop the job. It would also end replay and recovery of one part alone, since a part's inputs
could then be had only by running all the others.

We had guessed that a stamp, being one for each batch, would be negligible. It is for services, but not for a wide job with many
parts: an input's messages go to different parts, so batches are tiny, and stamps outweigh the inputs sevenfold. If the lanes' bandwidth ever limits such a
job, lockstep for that job alone is the remedy to try, and a real cluster may well put its ceiling above that of stamps.
