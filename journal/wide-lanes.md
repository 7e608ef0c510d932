# Lanes wider than six workers

## Problem

Only a whole entry can be [handed back](fence.md), so only workers with half of a lane's shards ran ahead of the commit. A lane has 48 copies, so that is six workers.
A seventh waited for the commit and then for its news, at every step of a route. Small workers spread soonest, and so lost most.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| The leader feeds sifted entries ahead, after it has written to its followers | A small feed can overtake a large append, and a leader may be cut off from its followers alone. Two copies would then go back to a checkpoint, and their shard would stop for seconds. |
| Only followers feed sifted entries ahead, and such a worker promises nothing to a shorter log | Sound for one failure, and sends the fewest bytes. But each step takes half a round trip more, elections wait for the longest log, and the model needs a new kind of answer. |
| The candidate puts an entry together from its sifted parts | One missing part loses it. Anything less under the same term and index would break Raft's matching of logs. |
| **Whole entries for everyone, while some link has room** | Chosen. The fence and its model are untouched. |

## The rule

A replica may send 84 MB/s of one lane, which is what made a lane of five replicas and three workers heavy. The leader feeds as many workers as that leaves room for beside its followers, and none in a heavy lane.
Followers feed the rest, each any number that fit its link and share no shard, so one that fails still holds up only one copy of each. A worker for which nobody has room is sent its committed inputs, as before.
On one machine the leader [keeps the workers that have half of the shards](the-extra-hop.md).

| A lane of five replicas with | Workers that can run ahead, by arithmetic |
|---|---|
| 1.5 MB/s | All 48, from the leader |
| 7 MB/s | 8 from the leader, and more from four followers |
| 20 MB/s | 2 from the leader, and up to 6 from its two couriers |

So a lane that is wide for its computing loses nothing, and one that is wide for its bytes should have been [two](lanes-by-load.md). The price is bytes: twelve workers get four times what sifting would send.

A worker never gave up whole entries while any was uncommitted, which in a busy lane is always. It now first asks for committed ones alone, and for sifted ones when those have drained.

`TestWorkersWithFewShardsRunAhead` shows it in the simulator. **Its gain in a route's time has not been measured by itself.** On workers of one core, a lane that spreads under load waits far longer for its new copies than this saves, so narrow lanes remain the default.
