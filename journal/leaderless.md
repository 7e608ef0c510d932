# Taking the leader off the route

## The problem

The starting design had two ideas for a shorter route. In **A**, crossings go on at once, and only what leaves the cluster waits for a commit. In **B**, the worker that runs a shard
orders its inputs, and writes them to all five replicas itself. The product has [part of A](running-ahead.md): a crossing to another lane still waits for its source.
The rest had been turned down on paper alone.

So [a prototype](experiments/leaderless) runs today's design, A, B and both (**AB**) on real processes, over the product's mesh and with real syncs. One rule batches frames in all four.
It has only the calm path, and its jobs do no work, so it compares the designs with each other and not with the product.

## Hops on paper

A hop is half a round trip. The last column counts the frames that one entry causes, besides those to the twins.

| Design | Unlinked | Linked, in one lane | Linked across lanes, or wide | Frames for an entry |
|---|---|---|---|---|
| Today | 4 | 8 | 12 | 8, a feed to each worker, and news of the commit |
| A | 4 | 8 | 8 | 8, a feed to each worker, and news to each other leader |
| B | 4 | 10 | 10 | 10 |
| AB | 3 | 5 | 5 | 10, and 5 for each agent with an input in it |

B alone is worse than today's design within a lane. Two workers never share a log, so every crossing between them waits for a commit.

## With 20 ms between all processes

`leaderless -scale 0.2 -sample 4 -round-trip 20ms -offer-gap 1ms -twin-gap 0 -warm-up 500ms -duration 3s`: an agent, six journal nodes, two lanes and four workers, on one
busy 32-core machine. One run each, and every check passed. Cells give the median in round trips, and then the p99 in ms.

| Design | Unlinked | Linked across lanes | Wide | Frames/s | Syncs/s |
|---|---|---|---|---|---|
| Today | 2.17, 47 | 6.55, 136 | 6.57, 137 | 36,200 | 8,000 |
| Today, with `-same-lane` | 2.16, 45 | 4.30, 89, in one lane | 6.53, 134 | 37,400 | 8,600 |
| A | 2.17, 47 | 4.34, 91 | 4.38, 92 | 36,100 | 8,200 |
| B | 2.17, 47 | 5.42, 114 | 5.46, 116 | 50,200 | 11,600 |
| AB | 1.66, 61 | 2.76, 77 | 2.80, 96 | 55,900 | 13,000 |

Every median is its hops on paper and 7 to 12% more. The tails follow the machine: an earlier run had p99s of 162 and 114 ms for the linked routes of today's design and A,
and 34 for AB's unlinked one. **Only AB gets a linked route under four round trips.** Four is the floor of any design with leaders, so no tuning of the product can reach it.

**A wrong result.** In that earlier run B's linked route took 2.4 round trips, half of its floor. The placement had put most services on their caller's own worker. That was a fault
of the experiment, but it shows what B gives for nothing: a call within one worker needs no hop at all.

## Ten times Corvane's load, on separate machines

`-agents 6 -journals 40 -workers 16 -lanes 14 -scale 10 -offer-gap 3500us -twin-gap 0 -duration 10s`, on 62 virtual machines of 5 to 8 cores, whose hosts took away 10 to 13 cores in all.
The four designs ran in turn, twice, and every check passed. Cells give the median and the p99 in ms. The machines' cores include their network tunnels.

| Design | Unlinked | Linked | Wide | Frames/s | Processes' cores | Machines' cores |
|---|---|---|---|---|---|---|
| Today | 12.9, 116 | 41.1, 204 | 67.8, 303 | 444,000 | 54 | 115 |
| | 13.0, 36 | 40.4, 82 | 59.5, 96 | 441,000 | 54 | 114 |
| A | 14.7, 41 | 33.0, 69 | 52.5, 99 | 429,000 | 53 | 112 |
| | 15.6, 41 | 34.6, 70 | 53.7, 122 | 426,000 | 51 | 108 |
| B | 9.2, 25 | 25.4, 56 | 35.8, 62 | 255,000 | 49 | 93 |
| | 8.8, 22 | 24.0, 49 | 32.2, 53 | 261,000 | 49 | 93 |
| AB | 10.8, 25 | 19.3, 41 | 27.0, 53 | 318,000 | 51 | 103 |
| | 10.3, 26 | 18.6, 44 | 27.6, 51 | 323,000 | 51 | 101 |

**We had guessed wrong.** We turned B down because it sends five frames where one goes now. It sent 42% fewer. Here every worker has a shard in every lane, so a leader cuts each entry into
16 feeds, and a follower into 16 more for the twins. A worker that orders its own inputs sends no feed at all. B pays in syncs, 50,000 a second against 34,000, and its busiest
worker sent 93 MB/s where the busiest leader sent 114.

At twice that load for 8 s, one run each, all checked:

| Design | Unlinked | Linked | Wide |
|---|---|---|---|
| Today | 16.4, 296 | 53.9, 567 | 136, 642 |
| A | 22.3, 135 | 48.9, 194 | 127, 373 |
| B | 11.3, 40 | 32.5, 81 | 54.5, 92 |
| AB | 11.9, 33 | 21.9, 54 | 34.6, 64 |

The busiest leader then sent 226 MB/s, at which these links stall. The product spares such a leader with [couriers](one-beat.md), and the prototype does not.

Those runs fed the twins at every entry, where the product waits 10 ms, and that was unfair to today's design. So two designs ran once more at ten times the load, with that wait, while the hosts took away 18 to 20 cores:

| Design | Unlinked | Linked | Wide | Frames/s | Processes' cores | Machines' cores |
|---|---|---|---|---|---|---|
| Today | 15.6, 40 | 45.8, 87 | 62.3, 138 | 379,000 | 51 | 107 |
| B | 11.1, 32 | 30.4, 65 | 45.8, 73 | 234,000 | 47 | 91 |

B's lead shrank, and held. Two things still favour it: its orderers had 8 cores and the leaders 5 or 6, and 16 workers make only 16 logs.

**400 workers were not measured**, as the machines could not be had. That is B's bad case. At Corvane's own load, 12 lanes make at most 12,000 entries a second. With 192 workers that each order their own,
we estimate 60,000, at ten frames each.

## One slow process

`-scale 0.1 -sample 4 -offer-gap 1ms -twin-gap 0 -warm-up 300ms -duration 2s` on one busy machine, with 20 ms added to all that one process sends. One run each; the linked route's median and p99 in ms.
Nothing takes over in the prototype, so these are the waits *until* something does. The product needs about half a second to replace a slow leader, and its twins hide a slow worker.

| Design | Calm | A slow journal node, which leads a lane in today's design | A slow worker |
|---|---|---|---|
| Today | 9.3, 15 | 57, 95 | 26, 53 |
| AB | 4.8, 9.6 | 5.0, 11 | 23, 48 |
## The product, against that floor

The prototype's 4.30 round trips within one lane are the best that the product could hope for on this machine. `--round-trip` itself was 0.2 to 0.3 ms late on each hop, which is 0.1 of a round trip over the route.

Two windows that suit near replicas were full in every round trip. A commit took 22 beats, and only 16 entries could be uncommitted. An offer was answered after 44 ms, and a producer keeps 32 unanswered, under 1 ms apart.
The leader now widens the first by its fastest commit, and spaces offers to fit the second.

`corvane` without its events, `--scale 0.2 --duration 5 --journals 5 --replicas 5 --lanes 1 --round-trip 20ms`, alternately, at a load average of 60 to 80 on 32 cores. Every check passed. Devices' results, in ms:

| | Linked p50 | p99 | Unlinked p50 |
|---|---|---|---|
| Before | 97, 107, 99 | 110, 127, 153 | 48, 52, 49 |
| After | 91, 101, 98 | 97, 130, 113 | 45, 51, 49 |

So the gain is 1 to 6 ms, which is less than the machine's noise, and the route takes 4.6 round trips at best. Simply making both windows four times as large gave 91 and 92 in two other runs. It lets a
producer put four times the bytes into a stalled link, so we did not keep it. At full scale that machine was overloaded: the linked median was 139 and 675 ms before, and 164, 276 and 1,827 after.

## What each would still need

None of this is built, simulated or model-checked.

### A: voiding

A stamp can commit in one lane while its source is lost in another. Replay must still see one history.

1. A stamp names the lane, term and index that it rests on, and those that *they* rest on and that are not known to be committed.
2. A later record in the same lane either confirms or voids it. The truth is in the source's log, so a leader can write neither while that lane has no majority.
   To keep a service going meanwhile, it must void on a timeout. Then a reply may not leave on commits alone, but must wait for the confirming record, and the route takes 10 hops, not 8.
   The prototype measures the 8, in which one stalled lane stalls every caller of a service that it has called.
3. A void rewinds the source's stream, so that the crossing is not dropped as a retry when it is derived again.
4. Every first copy that ran a voided stamp starts again from its checkpoint. All that it sent afterwards is void too, in further lanes. A shared service spreads one lost entry to all its callers' lanes.

"Committed" would no longer mean "final", and every reader relies on that: the twins' feeds, the ledger's streams, the verifier of digests, the grid's host, the indexes, the archive and its restore,
derived records, replay, the debugger, evidence and the audit. Each would have to look ahead for a verdict, or stop at the last entry that has one. A failover would take as long as now, but restart copies in every lane, not in one.

### B: fencing

1. A log has one writer and a term. To take over, the twin has a majority promise to refuse lower terms, reads the longest tail among them, and writes that tail again under its own.
   That is Raft with a leader that stores nothing and has no vote. etcd's library cannot do that, so it would be a protocol of our own, with the rules for [lost disks](stale-disks.md) proved again.
2. Something must name the new writer and tell every agent, gateway and worker. Today only a leader's address can change. Workers must also listen, and be trusted to order inputs.
3. The unit of order becomes the shard, or else a moved shard changes logs. Either way markers, digests and checkpoints' names go to 16 times as many logs, or to one for each worker.
4. All the readers above find a cell's inputs by its lane, and would need a second layout beside the released one, for good.

A worker's death now costs a route nothing but the twin's lag, since the twin is already answering. Under B it costs a timeout, two round trips to fence and recover, and the redirection: on paper what
a leader's death costs now, [about 100 ms](slow-leaders.md). A slow journal node would cost nothing. But a slow worker would be on its routes alone, and workers are the many nodes, and the ones that run researchers' code.

AB needs both lists. Its voiding is harder than A's, since any worker's death can lose entries, and agents and gateways must count replicas' answers.

## Decision

**B wins the measurement, and the product does not have it.** With few large workers, B cut the median of the routes that cross by 26 to 34% in the fairest run, on 15% less of the machines' time. With A it halved them in the earlier runs, and only
that pair gets under four round trips. Even so, no design kept the wide route's p99 under 50 ms at ten times the load, with jobs that do nothing.

- **Do not build the rest of A alone.** It took 10 to 23% off those medians, added a sixth to the unlinked one, and did not clearly help the wide route's tail. For that it changes what a committed entry means to every reader.
- **Build B next, without A.** A committed entry stays final, and it gives about three quarters of AB's gain. First run this prototype at 400 workers, and model-check the fencing. Between sites
  it is a round trip slower than today for a call within one lane, and one faster across lanes.
- **Try its cheap part first.** Much of B's gain seems to come from sending fewer feeds. Giving each lane only one or two workers' first copies would do the same under today's rules. That is not measured.
- **Add A to B only for clusters that span sites.** There it halves B's linked route.

[Shortcuts](shortcuts.md) have since given A's hops without its voiding. Today's design stays because it is the only one whose failures are built and tested, and not because it is the fastest.
