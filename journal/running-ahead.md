# Running ahead of the commit

Here one copy ran ahead. [The gate](gate.md) needs two to answer, so now all do, behind [a fence](fence.md).

## The problem

With 20 ms between all machines and five replicas, an unlinked route took 3.1 round trips and a linked one 7.4. Each lane on a route cost
four hops: to the leader, to its followers, back, and to the worker. Only the last commit is needed by anyone outside.

## Hops on paper

A hop is half a round trip. "Across" means that the job and the service are in different lanes.

| Design | Unlinked | Linked, one lane | Linked, across | Needs a way back | Built |
|---|---|---|---|---|---|
| The first release | 6 | 14 | 14 | No | Yes |
| Followers tell workers what they hold, and workers count | 5 | 11 | 11 | No | No |
| **Run ahead; hold crossings to other lanes at the worker** | 4 | 8 | 12 | One copy | Kept |
| Run ahead; the leader holds them and forwards them | 4 | 8 | 10 | One copy | Lost: commit `af6eb57` |
| Run ahead everywhere, and void stamps whose source was lost | 4 | 8 | 8 | Any copy downstream | As [a prototype](leaderless.md) |
| The same, and the worker orders its shard and writes to all replicas | 3 | 5 | 5 | Any copy downstream | As a prototype |

The starting sketch let a crossing be stamped before its source had committed, and then needed records that void stamps, a rewind of
streams, and a bound on how far a loss spreads. Counting showed that little of that is needed:

- In the same lane, a stamp is appended after its source by the same leader. Raft never commits an entry without those before it, so the stamp
  needs no condition at all. The leader only checks that the copy ran *its* entries, by the term.
- An output goes to the leader's relay anyway. It gets there two hops after the proposal, just as the commit does, so holding it there is free.
- Only a crossing to another lane has to wait. That costs what it did before, less the time to run the cell.

So nothing in any journal rests on an uncommitted entry, no format or rule of replay changes, and a loss touches one copy of each shard of one lane.

Taking the leader off the route is the only design that gets under 8 hops, because workers and agents talk only to journal nodes. We left it
out, expecting five frames where one goes now, on machines that frames limit. That guess was wrong: with 16 workers, [a prototype](leaderless.md) sent fewer frames than this design, and was faster.

## The way back

The twin runs committed entries only, and races as before, so it answers while the other copy starts again from its checkpoint. Copying the
twin's state would be quicker, but needs a checkpoint on demand and a new path between workers. Losses turned out to be rare, as a slow leader
[hands over](slow-leaders.md) with all its entries. On separate machines no handover lost one, nor did a power loss at the leader. A leader whose network stalls for over 100 ms is voted out, and that does.

A copy learns of a loss as a Raft follower does: each feed names the term of the entry before it, and the replica's commit. We first had the
replica check the subscriber's position. That is unsound, since a renewal can cross a feed, and the replica then vouches for an older position.

The simulator checks that every command and reply that reached an agent follows from the final journal, and fails a seed on any divergence that had
no planted wrong copy. Three planted bugs are caught. A fourth, reporting digests of unconfirmed epochs, was not: the twin never
agrees with such a digest. It has a unit test. The first build passed every simulated seed although the relay dropped all held outputs, because the twin's
covered for them. Only the planted bug's going unnoticed, and a route of four round trips, showed it.

## Between sites

`corvane` without its events for 15 s, five replicas, 20 ms between all machines, one unchecked run each. Medians in ms, and in round trips:

| | Unlinked result | Linked result | Unlinked client message | Linked |
|---|---|---|---|---|
| The first release, one lane | 67.8 (3.4) | 164 (8.2) | 106 | 203 |
| Running ahead, one lane | 46.5 (2.3) | 101 (5.1) | 66.5 | 122 |
| Running ahead, two lanes | 42.1 (2.1) | 94 (4.7) | 58.4 | 106 |

The single lane's leader was on a machine that lost time to its host. With `--round-trip 20ms` on one machine and a light load, the linked route took 4.4.
The aim was 4, which is this design's floor before any sync, batching or work.

## Forwarding lost

`corvane` ×10 for 20 or 25 s on 48 journal nodes with 15 lanes, five replicas and 28 workers. One unchecked run each; times in ms.
Rows above the last are on the same machines.

| Variant | Linked p50 | Unlinked | `wide` | Leader's round trip | Its writes a second |
|---|---|---|---|---|---|
| The first release | 35.9 | 14.2 | 47.9 | | |
| Running ahead switched off | 33.1 | 13.1 | 43.3 | 3.0 | 13,900 |
| The leader forwards | 37.7 | 14.2 | 49.8 | 5.2 | 17,500 |
| Held at the worker (kept) | 29.4 | 9.8 | 38.8 | 2.7 | 12,100 |

Forwarding saves two hops, and made every hop longer. A worker merges the crossings of all its copies into one offer for each lane. Forwarded ones cannot
join those, so each leader sent and received 7,900 more messages a second, and its tunnel began to queue. With 20 ms between machines and
two lanes, forwarding would win by a round trip. We kept one mechanism, the simpler.

## What five replicas cost at twenty times the load

The first release had a p99 of 470 to 580 ms there with five replicas, against 100 to 160 with three. A leader sends its lane's bytes five times.
A bare test of the machines' tunnel, with four receivers for 12 s and six senders, showed why that matters:

| Sent by a node | p99 round trip, ms | Senders with a stall over 100 ms |
|---|---|---|
| 100 MB/s | 2 to 3 | 1 of 6 |
| 200 MB/s, two runs | 2 to 124 | 5 of 12 |
| 300 MB/s | 3 to 3,400 | 6 of 6 |

So a lane should stay under about 20 MB/s, which takes over 30 lanes. But each leader hears from every worker and agent, so packets grow with the lanes. With 47 lanes
and forwarding, the cluster collapsed. Carried bodies are about two fifths of the bytes, and keeping them out of the replicated log is the next design to try.

Wrong guesses:

- **BBR.** The machines use it, and the stalls look like its probing. CUBIC on our sockets changed nothing in the bare test, so the stalls are below us.
- **The disk.** `pwrite` was a quarter of a journal node's profile, but that was the first touch of fresh memory. A sync took 0.3 ms once the memory had been used.
- **Resending helps.** A producer repeated its whole window, up to 16 MiB, after 150 ms of silence, into the link that had stalled. It now sends an empty offer, and repeats only what that overtakes.
- **A median of 3 ms.** Agents had begun to follow logical time, and the benchmark timed replies by the site's own clock. It now uses one clock for both ends.

## Paces

The one-host standby and the relay's pacing were removed: a slow worker's twin had to answer at once, and outputs already come in the batches of entries. The standby later came back, for every cluster. The offer gap stops growing
at 5 ms. News of a commit, and acknowledgements to workers and agents, now wait for the next packet. Entries 2 ms apart with a paced relay saved 5 of 113 cores at ×10 and
added 1 to 2 ms, so entries stay 1 ms apart. Two timers remained, the producer's and the leader's, until [one beat](one-beat.md) set both.
