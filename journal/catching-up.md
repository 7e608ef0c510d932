# A returning worker starts from a new checkpoint

## Problem

A shard needs two of its three copies. A worker that restarted loaded the last stored checkpoint, and ran everything since. Checkpoints are 30 s apart, and take up to 22 s to store.
If a second worker died meanwhile, every route waited for the first to catch up.

`workloads/other/fast-loops.json` shows it. Twelve loops have 97% of 300,000 messages a second, and a node is killed every 4 s, for 2 s. Its route p99 was 8 ms when calm, and 2,319 ms in all.

## The rule

A shard that lacks its third copy has a checkpoint taken early, once that spares twice what it costs.

| Step | Who decides | How |
|---|---|---|
| A copy is a straggler | The lane's leader | It is 80 epochs behind, and one or two others are not. Its worker is not known to be slow. |
| A checkpoint would help | The same | The worker is silent, or the copy would need over a second at the shard's load. So a death has one stored before the worker returns, or another takes its place. |
| It is worth taking | The control lane's leader | The stragglers would be spared a second of a core for each 16 MiB of all lanes' state. Checkpoints are at least 2 s apart. |
| It is stored | The keeper, which is never the straggler | At up to 4 MB/s for each shard, which is 16 times the usual pace |
| The copy goes on from it | The copy | At its pace so far, it would take half a second longer to get there than twice its last load took. |

The last step replaces the rule that a copy two checkpoints behind starts again. No result depends on any of them, since the seal records each checkpoint.

## Options

| Option | Verdict |
|---|---|
| More checkpoints at all times | With one every 4 s, `corvane` took about 1.5 more cores, sent 70% more bytes, and had a p99 of 21 to 25 ms in those seconds, against 15. A calm cluster would pay that for nothing. |
| One worker sends its state to another | Not built. Workers do not listen, and the state would rest on one copy's word. A checkpoint is agreed by two, and has its path already. |
| A fourth copy | Not built. It costs a third more cores, and covers only one more death. |
| **A checkpoint on demand** | Chosen |

## Rolling restarts

`reprise cluster wait` was content with two copies of each shard. So it called a restarted worker healthy before that had any, and stopping the next stalled replies for 3 s.
It now waits until it has seen each shard with all its copies. A new leader of the control lane also kept a restarted worker without a lane for 2.5 s, unless the lane had fewer than two others; now it is fewer than three.

## Limits

- Every lane takes the checkpoint, so in a large cluster one worker's return is seldom worth it.
- A checkpoint needs two copies to agree. If two fall behind together, both must run everything since the last.
