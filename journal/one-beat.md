# One beat for a lane, and a lighter leader

## The problem

At ×10 on separate machines, five replicas had a route p99 of 383 to 919 ms where the first release had 94, and ×20 collapsed. We traced every node each second:
bytes and frames by type, the turns of each actor, commits, the delay of each link above its floor, and the machine's own processor time. The trace showed five causes.

| Seen at ×10 | Cause |
|---|---|
| Workers sent 1.8 GB/s of packs for three seconds of every thirty, and commits took 140 ms | Each shard paced itself, but all shards checkpoint at once, and a worker runs dozens |
| Commits of 10 to 17 ms on leaders with 4 cores, against 3 ms on the rest | A leader takes 1.5 cores, and the machine's tunnel 1.4 more. Those also followed another lane |
| After a stall of the network, 32 copies began again from a checkpoint | The leader was voted out, and its last entries reached the copies when the stall ended |
| Producers sent 1,840 MB/s for 360 MB/s of inputs | Late refusals of what was already on its way each began another repeat, every 25 ms |
| Three rules set the gap between offers, by role, by lane and by the number of lanes | None knew how loaded the leader was |

## What changed

- **Packs** leave at 256 KiB/s for each shard, or within half the time between checkpoints, each at a random moment of its turn. The peak fell to 0.7 GB/s.
  A manual checkpoint of a large state takes up to 15 s again, as in the first release.
- **Leaders get nodes to themselves** in a new cluster with nodes to spare, and so do the grid's hosts. An operator can then give just those the large machines.
- **A copy runs ahead only on fresh feeds.** Each names when the leader last had no overdue commit. One that comes 30 ms later than usual waits for its commit, or for a fresh one.
  In the next stall of that kind, with 24 changes of leader, no copy began again.
- **Repeats back off**, from 25 to 150 ms, until one is saved.
- **One rule for batching.** A lane has a beat of 1 ms, which grows to 5 ms with the time for which commits queue. In each beat the leader proposes one entry, and its producers
  share ten offers; it tells them their gap. Feeds and replies follow the entries. Distance is in the fastest commit, so it does not lengthen the beat.
  The only other timer on a route is the twin's 10 ms, which no route waits for in calm.
- **Couriers**, in a lane of over 26 MiB/s: the leader sends each entry to two followers, and each passes it on to another. It then sends its bytes three times, not five.

## Couriers

| Design | Why not |
|---|---|
| Send to a majority now, and to the rest in batches | Saves packets, but no bytes |
| Send the others a header, and let the bytes follow through a courier | Needs a queue at the receiver, and saves no packets |
| Keep carried bodies out of the log | Saves two fifths on every node, but a copy that restarts must then have them derived again |

To the passenger, a courier is only a slower network, so Raft's safety is untouched. Even an empty append must take that way, or it overtakes those before it and is refused.
Followers are judged against each other and not against the clock. Otherwise an overloaded leader would drop its couriers just when it needs them.

## Measured

`corvane` ×10 on 14 lanes, 45 journal nodes and 16 workers, for 25 or 30 s. One unchecked run each, with the trace on. Cells give p50 and p99 in ms.

| Leaders' cores | Variant | `loop` | `wide` | A leader's MB/s out | Its writes a second |
|---|---|---|---|---|---|
| 4 | The first release (other machines) | 44, 164 | 71, 228 | | |
| 4 | Couriers always, fixed beat | 39, 187 | 75, 228 | 77 | 9,000 |
| 4 | Couriers always, 8 lanes | 56, 3,853 | 901, 4,473 | 154 | 8,000 |
| 8 | The first release | 33, 64 | 42, 83 | | |
| 8 | No couriers | 31, 61 | 41, 77 | 108 | 12,000 |
| 8 | Couriers always | 33, 71 | 45, 95 | 73 | 9,300 |
| 8 | Couriers always, fixed beat | 30, 63 | 38, 104 | 74 | 10,400 |

So on these machines the regression is gone, and little more. At 19 MB/s a lane, couriers cost 1 to 2 ms and save a leader 0.2 cores, which is why they now wait for a heavier load.
The beat that adapts is no faster here than a fixed one. It stays because it is one rule, and has no constant that depends on the size of the cluster.

### On starved machines

A later set of machines lost 10 to 20 cores in all to their hosts, and some single nodes a whole core. It had 43 journal nodes of 5 or 6 cores, and 16 workers of 8. One unchecked run each:

| Load | Variant | `loop` | `wide` |
|---|---|---|---|
| ×10 on 7 lanes, so 38 MB/s each | Couriers | 113, 2,274 | 784, 2,747 |
| | None | 97, 9,341 | 2,462, 9,528 |

That one pair is all the evidence for couriers. In a traced run at ×20, which fell behind either way, they carried a small share of the bytes, since a follower that is 40 ms behind the fastest ends its pair.
The same trace showed gateways sending 400 MB/s for 10 MB/s of messages: every request was repeated to a leader that was only slow. Now only the oldest 512 KiB are.

Then ×10 for 60 s on 14 lanes, without the trace. The first release's first run had another seed and came 20 minutes earlier; the rest alternated, with one seed for each pair.

| Commit | `loop` | `wide` | `stream` | `loop`'s submit p99 | Cores | Peak GB |
|---|---|---|---|---|---|---|
| `6c412bb` | 67, 209 | 96, 350 | 24, 88 | 731 | 95 | 44 |
| `0d0ed1f`, checked | 48, 171 | 89, 203 | 15, 78 | 164 | 110 | 49 |
| `6c412bb` | 61, 169 | 90, 217 | 23, 75 | 570 | 94 | 43 |
| `0d0ed1f` | 46, 161 | 69, 213 | 14, 68 | 189 | 107 | 49 |
| `6c412bb` | 60, 182 | 89, 305 | 22, 81 | 703 | 93 | 44 |
| `0d0ed1f` | 45, 731 | 67, 938 | 14, 233 | 156 | 107 | 49 |

Medians fell by about a quarter, for 15% more cores, and the tails are no better. The last run fell up to 2.2 s behind for 8 s, beginning with the burst; that was not traced.
The submit figure is flattered, as the generator now keeps more replacements open. Machines for a run on 400 or 1,000 nodes were not to be had.

## Wrong guesses

- **Bytes limit a leader.** At this load packets do. A third fewer bytes took 7% off its machine's processor time.
- **Touching the machines' memory beforehand steadies them.** The first run on a new cluster collapsed three times of four, with or without that, and the fourth did not finish in its time.
  Turns of 300 to 1,600 ms came with 30,000 to 120,000 page faults a second. A first touch is very slow on these machines, and a backlog grows the heap, which lengthens the backlog.
  Those runs are left out of the first table. We never ran the release first, so we do not know whether it does the same.
- **More room for the heap would spare the workers their collections.** [It did on one machine](worker-cores.md). Here, with that room on every node, a run touched 72 GB, not 44, and spent its first 15 s
  up to 3 s behind. With the room on workers alone, the p99 was 183 ms, against 201 without any.
- **Moves of the lead make the tail.** Waiting 600 ms before any move, not 100 or 250, cut the requests from 8 to 1 and gave a p99 of 250 ms, against 201. It was not kept.
