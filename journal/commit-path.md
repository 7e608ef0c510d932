# Fewer packets, hops and slow syncs

## The problem

After [wake-ups](wake-ups.md), `corvane` took 15 cores against a target of 8, its linked route had a p99 of 22 to 33 ms against 20, and at ten
times the load that was 599 ms against 50. We had concluded that every saving of cores must cost latency. That held for the knobs that we had,
since each slowed *all* traffic. But most packets are on no route at all.

A build that timed every message from its send to its handler showed where a commit went, with one lane on a busy machine:

| Step | p50 | p99 |
|---|---|---|
| A hop between nodes | 0.25 ms | 3 ms |
| Waiting for the log's writer | 0.5 ms | 4.7 ms |
| Write and sync | 0.95 ms | 5.2 ms |
| From proposal to commit | 3.1 ms | 8.1 ms |

So the disk was two thirds of a commit after all. Alone, an appending sync takes 0.66 ms. In a running node it also waits for the file
system's journal, and for whatever else is in that. Our earlier test had used an idle disk, and had led us to clear it.

The lane's leader made 14,000 writes and 27,000 reads a second. Its profile was flat. On these virtual machines every wake-up starts with
cold caches, so the cost follows the number of events, whatever they do.

## What was kept

| Change | Why it is free for a route |
|---|---|
| `Env.SendWithin`: a message may wait for the next packet to that node | Acknowledgements to agents and workers only free buffers |
| The control lane proposes only at its seals, and crossings to the grid are 5 ms apart | Nothing in that lane takes effect before a seal |
| A worker runs its shards on the thread that read their feed, and starts another for each further 0.5 ms of usual work | One write then carries the outputs of many shards |
| The second copy stands by, and is fed every 10 ms | The first copy answers. Batches also suit the caches and [overlapped mixes](interpreter-and-overlap.md) |
| The next segment is filled with zeros in advance | A sync over written blocks skips the file system's journal |
| Followers commit early, and feed the copies | It removes a hop; see below |
| An agent's offers are 2 ms apart, and a busy relay writes once a millisecond | These are not free: they cost 0.3 ms, once for each route |
| One lane on three journal nodes, not two | Every lane has its own commits |
| Sessions send over HTTP/1.1 | Go's HTTP/2 hands each request through several goroutines. It was not measured alone |

Each was switched off in turn on an otherwise idle 32-core machine: `corvane` without its events, 8 s, one lane, two or three runs each,
interleaved. The host's own load moved the default's cores by 1.1 between runs, so the last column compares within a run.

| Variant | Linked p50 | p99 | Cores | Against the default in the same run |
|---|---|---|---|---|
| Default, before early commits and the last two paces | 11.0, 11.9, 12.5 | 17.5, 18.8, 20.1 | 8.1, 8.7, 9.2 | |
| Two lanes | 11.0, 11.2 | 17.5, 18.6 | 10.5, 10.9 | +2.8 |
| No standby | 10.6, 11.3, 11.5 | 16.2, 17.7, 18.8 | 9.1, 9.7, 9.9 | +1.0 |
| No zeros | 12.0, 13.4 | 18.2, 20.8 | 8.1, 8.9 | |
| Both followers get entries at once | 10.2, 11.1 | 16.3, 16.8 | 8.4, 9.2 | +0.3, 0 |
| Entries 0.5 ms apart, not 1 | 10.3, 10.9, 10.9 | 16.7, 17.5, 18.8 | 9.0, 9.0, 9.2 | +0.5 |
| Entries 2 ms apart | 13.8, 13.8, 14.1 | 20.6, 20.8, 21.0 | 8.0, 8.2, 8.4 | −0.8 |
| Agents and the relay paced (kept) | 11.8, 12.2, 12.2 | 18.2, 19.0, 19.0 | 7.7, 8.0, 8.4 | −0.8 |
| 1.5 ms of shards for each thread | 12.6, 13.5 | 21.2, 22.9 | 7.1, 7.5 | |

Zeros matter little on a quiet disk. On the busy machine they took a commit from 3.1 to 1.7 ms, and its p99 from 8.1 to 5.3.
They double the bytes written, so the log stops filling once its batches pass 64 KiB: with 96 KiB batches, the filler made the 90th
percentile of a sync worse (1.3 ms against 0.9).

## Early commit

With three replicas, an entry is committed once the leader and one follower have it. The follower is the first node that could know, if
the leader says what is on its own disk. It then feeds a worker directly: leader, follower, worker, in place of leader, follower, leader,
worker. A linked route loses three of its fourteen hops, and the leader sends its bytes twice and not three times.

We expected to limit this to data lanes, since a read at the leader could miss what a follower had shown. The replicas' chaos test found
exactly that within its first seeds. A leader now answers a read with the last index that it has announced, so all lanes commit early.
A leader's word can also outlive its disk, which the [review](review.md#the-shorter-commit-path) found.

What we did not foresee was a leader that is wiped while its word is still on the way. A follower could then commit an entry that the next
leader never had. No seed found that, and a [close reading](review.md) did. A follower now believes only the leader's latest run.

With five replicas a follower and the leader are no majority. Since all copies [run ahead](fence.md), only the control lane commits early.

`corvane` ×10 on 46 virtual machines, 24 s, one run each, unchecked but for the first:

| Variant | Linked p50 | p99 | `wide` p50 | p99 | Cores |
|---|---|---|---|---|---|
| Standbys, and one follower in batches | 33.5 | 80 | 49 | 101 | 63 |
| Neither | 35.9 | 81 | 51 | 199 | 68 |
| Neither, with early commit (kept) | 25.8 | 62 | 36 | 107 | 67 |
| The same, offers 1 ms apart and entries 0.6 | 25.1 | 78 | 36 | 131 | 70 |
| The same as kept, on 6 lanes and not 8 | 35.5 | 133 | 51 | 222 | 61 |

Standbys are used only where the journal nodes share a host. Elsewhere a racing twin hides one machine's hiccups, and costs other machines' cores.
The two first rows are too noisy to show that gain, so it rests on the argument.

## Settling the paces

A second round, with early commit, again interleaved on an idle machine. The first four rows are `corvane` without events.

| Variant | Linked p99 | Cores |
|---|---|---|
| Default, six runs | 18.1 to 20.1 | 8.0 to 8.5 |
| 0.9 ms of shards for each thread | 19.9, 20.1, 21.6 | 7.1, 7.3, 7.6 |
| Standbys fed every 20 ms | 18.8, 19.7, 19.9 | 7.6, 7.8, 8.1 |
| Four threads in every process | 15.7, 15.9, 16.5 | 7.8, 7.8, 8.2 |
| With events: default | 18.2, 18.8, 25.3 | 8.1, 8.1, 9.3 |
| With events: four threads in the generator and the journal nodes | 19.0, 19.7, 23.9 | 8.2, 8.4, 9.0 |

Both targets lie at the edge, and the first two variants only trade one for the other or for a slower takeover by the twin. The gain from four threads
did not come back when the workers kept theirs, and workers need them at four times the load. So the defaults stayed.

At four times the load nothing brought the p99 near 50 ms. Sixteen runs with events, with two to four lanes, larger parts, and more work for each thread, gave
147 to 2,747 ms for the linked route, at 22.6 to 24.4 cores. Three lanes and 1.2 to 1.5 ms for each thread were best. In six more runs on a contended host,
with eight threads for each worker, waits grew to seconds for a few percent of the inputs. That fits one shard that never got enough of a thread, so local workers now get half as many threads again.

## What lost

**Batching for the follower that no commit needs** (commit `454316a`, `replica/thrift.go`). The leader sent entries at once to the
follower that had confirmed most, and to the other every 4 ms. We expected half a core. It gave 0 to 0.3, since the control lane and the
relay wrote to that node anyway, and it cost 1 to 3 ms at the p99. Early commit needs both followers prompt, so it went.

**Calming Go's monitor thread.** Under `perf`, that thread made half of all context switches and took 15% of a journal node. A goroutine
parked in a system call does quiet it. But without `perf` it takes 0.03 of a core: the profiler had made each switch dear, and the
monitor retake more.

**Direct I/O** over zeros was no faster than buffered writes over them (365 against 370 µs), and would have needed aligned batches.

**An event loop of our own**, in place of a goroutine for each connection, was not built. Go's scheduler is 15% of a leader, which
bounds the gain at about half a core, for a second implementation of polling and of reading TLS.
