# A returning worker starts from a new checkpoint

## Problem

A shard needs two of its three copies. A worker that restarted loaded the last stored checkpoint, and ran everything since. Checkpoints are 30 s apart, and take up to 22 s to store.
If a second worker died meanwhile, every route waited for the first to catch up.

`workloads/other/fast-loops.json` shows it. Twelve loops have 97% of 300,000 messages a second, and a node is killed every 4 s, for 2 s. Its route p99 was 8 ms when calm, and 2,319 ms in all.

## The rule

A shard that lacks its third copy has a checkpoint taken early, once that spares about what it costs.

| Step | Who decides | How |
|---|---|---|
| A copy is a straggler | The lane's leader | It is 80 epochs behind, and one or two others are not. Its worker is not known to be slow. |
| A checkpoint would help | The same | The worker is silent, or the copy would need, at the shard's load, over a second and one more for each 4 MiB of its state. So a death has one stored before the worker returns, or another takes its place. |
| It is worth taking | The control lane's leader | The stragglers would be spared a second of a core for each 16 MiB of all lanes' state. Checkpoints are at least 2 s apart, and 6 while the last is being stored. |
| It is stored | The keeper, which is never the straggler | At up to 8 MB/s for each shard, which is 32 times the usual pace |
| The copy goes on from it | The copy | At its pace so far, it would take half a second longer to get there than twice its last load took. |

The last step replaces the rule that a copy two checkpoints behind starts again. No result depends on any of them, since the seal records each checkpoint.

## Options

| Option | Verdict |
|---|---|
| More checkpoints at all times | With one every 4 s, `corvane` took about 1.5 more cores, sent 70% more bytes, and had a p99 of 21 to 25 ms in those seconds, against 15. A calm cluster would pay that for nothing. |
| One worker sends its state to another | Not built. Workers do not listen, and the state would rest on one copy's word. A checkpoint is agreed by two, and has its path already. |
| A fourth copy | Not built. It costs a third more cores, and covers only one more death. |
| **A checkpoint on demand** | Chosen |

## Numbers

`--journals 5 --replicas 5 --node-faults` on an idle machine with 32 cores. Each figure is one run, which was stopped before its checks. Times are in ms.
The later build had probes, and also has other work on the route, such as a shorter beat.

| | `ba115415` | `73af4d91` |
|---|---|---|
| `fast-loops`: route p99; longest | 2,319; 2,814 | 7.0; 38 |
| `corvane` for 15 s: route p99; longest | 24; 59 | 29; 77. On a contended host, 52; 118. |
| The same without early checkpoints | | 22; 58 |
| The same with them, and [a feed of at most 55 MB/s](experiments/paced-catch-up.patch) while catching up | | 22; 51 |

So the checkpoint may cost `corvane` some milliseconds of its p99. In 15 s its worker returns just as the provider fails, and has only 7 s to run again. Only on the contended host did a copy use the new checkpoint.
In two runs a second came while the first was being stored, which the rule has since ruled out.

Later the early checkpoint was timed by itself, at `719e396f`, with three runs each in turn. All passed their checks. The host was busier in the runs without it.

| Route p99, and the longest, ms | Without | With |
|---|---|---|
| `fast-loops` | 2,588, 2,297, 2,366; up to 3,139 | 8, 16, 8; up to 94 |
| `corvane` for 15 s | 45, 41, 28; up to 96 | 25, 85, 30; up to 117 |

Its cost to `corvane` is within that noise. With `--duration 15`, the deaths of `fast-loops` are a second apart, and the p99 is 0.6 to 1.7 s even with it.

The paced feed was not kept. It would make the time in which a second death stalls every route about twice as long, and gains nothing on separate machines.

With `fast-loops --scale 0.25 --duration 30` on 8 busy cores, each worker dies a second after the last one's restart. All six checks passed, and the longest route took 827 ms.

## With much state

`one-giant`'s routes stayed slow from its killed worker's return to the run's end. We logged when each checkpoint was cut, stored and loaded. The worker died at 6 s and returned at 9, on a quiet machine of 32 cores.

| Seen | Cause | Change |
|---|---|---|
| The checkpoint was cut at 7 s, and the wide job's shards were stored at 11.5. | Each has about 13 MB, which took over 3 s. And after 2 s the worker was taken for dead, was no straggler any more, and so hurried nothing. | The pace is doubled, and holds while the shard lacks a worker. |
| Those shards loaded one that was 11 s old, and ran from it at 6 to 7 cores until 16 s. | The new one came just after they had begun, when loading again no longer seemed worth it. | While two copies are current and store a checkpoint, one without a state waits for it, for up to 2 s. It does not if it would catch up within a second anyway. |
| Two more were cut, at 12.5 and 16.5 s. Storing them took 2.5 cores of the journal nodes. | The rule took any checkpoint to arrive within a second. | It counts the shard's size. |

The wait costs up to 2 s without a third copy if that checkpoint never comes. It ends about a second after a second copy stops. The doubled pace can fill a keeper's link of 2 Gbit/s where it filled one of 1, for half as long.
A worker of an earlier release ignores the advice to wait. The three changes were timed only [together](where-a-giant-job-waits.md#before-and-after).

Pacing the catch-up by [the rule for background work](background-work.md) was weighed and not built. Commits went from 2.7 to 5.1 ms, which that rule does not call late, and a stricter one would keep shards without a spare on machines that share nothing.

## Rolling restarts

`reprise cluster wait` was content with two copies of each shard. So it called a restarted worker healthy before that had any, and stopping the next stalled replies for 3 s.
It now waits until it has seen each shard with all its copies. A new leader of the control lane also kept a restarted worker without a lane for 2.5 s, unless the lane had fewer than two others; now it is fewer than three.

## Limits

- Every lane takes the checkpoint, so in a large cluster one worker's return is seldom worth it.
- A worker needs a second or two from its start. If another dies sooner, routes wait for the rest of that.
- On one machine, a worker or journal node that catches up takes cores from the others.
- A checkpoint needs two copies to agree. If two fall behind together, both must run everything since the last.

## Second reading

- **A shard could stand still for good:** [a copy that had gone back never caught up](bugs/a-copy-that-had-gone-back-never-caught-up.md). That is fixed.
- **Skipping is a restart,** so it loses no output that a worker's death would not. The longer wait at the fence changes only when a vote is given.
- **The two changed tests of copies** state the new rule as closely as they did the old. The old rule also let a copy that gains go on past a checkpoint that it cannot load, which no test said; now one does.
