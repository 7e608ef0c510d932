# Judging a worker by its progress

Every hash waits for two copies of every shard, so a worker that says hello and does too little stops more than a dead one.

## Which copy is at fault

| Option | Verdict |
|---|---|
| Replace any copy that lags | A busy job lags anywhere, and would be moved for ever. |
| Add a third copy while one is current | Cures one slow worker, but hands it new copies at once, and not two that share a shard. |
| **Blame the worker of a copy that falls behind a twin that keeps up** | Chosen |

A copy has a lap of 2.5 s to reach the epoch at which its lane was, in digests reported and crossings stamped. Large states get longer. One that
fails, and did not go a quarter faster than the lane either, is behind. If a twin kept up all the while, its worker is slow. So is a worker that hears its
leader's answers a second late for 1.5 s, which needs no twin. So is one that cannot reach another lane, once that lane has answered its leader for 3 s.

Each copy that is behind on a slow worker gets a third beside it, and goes once the others have caught up. The worker gets no new copies
for 30 s, and four times as long each time, up to 32 minutes, or until it restarts. That bounds the moves on a machine where everything is slow by turns: soon no worker is left to move to.
Each new copy of a shard that fails doubles the laps of the next, so a long restore finishes somewhere.

## Seats

A lane tells the control lane whom it hears, and which of those are slow. The others keep their seats, since only there can they show that they have
recovered, but the seats do not count, and more workers join. A lane gets at most 32 that way, as the fault may be its own.

## What went wrong at first

A swamped link also makes a worker report its leader as out of reach. The lead moved, and the next leader began the laps again and knew no verdict: up to 17 s
in the simulator. Now followers keep the verdicts, a leader that hears the worker judges it before it hands over, and a worker's word rests for 4 s after a move.

Three more delays came to light over many seeds. A new leader took the last one's late answers for its own, and so found the worker prompt. It told the control lane
nothing for 2 s, even of verdicts that it had inherited. And each copy of a worker that was known to be slow had another lap. Now a worker is late until it
has heard *this* leader, verdicts go out at once, and a slow worker that still hears late loses all its copies together.

## Catching up together

After an outage every worker has a backlog, and shares its cores unevenly, so some copies stand while their twins finish. Each worker was found slow in turn,
and 20 of 32 shards got a third copy when cores were scarcest. So no worker is judged or relieved while the lane's logical time runs at over three times its speed, nor
while its copies gain on the lane in sum and another worker is working off a backlog too. One that loses ground is judged as ever.

| In the simulator | Longest wait for a hash |
|---|---|
| One worker's link carries 5 kB/s, 29 clusters | 2.6 to 4.9 s |
| The same for all three or four workers of a lane, 27 clusters | 3.9 to 7.6 s; the dead leave the roster after 6 s |

## Trials

A shard that is behind on both copies may have a busy job, two starved workers, or one for which the other has to wait. It stays if its last worker keeps up with another shard, and
its copies are about equally busy. Otherwise it gets a third copy, on a worker that has room and keeps up with something.

| The third copy | Then |
|---|---|
| Passes the last, although it started from the checkpoint | That worker is slow. |
| Falls behind too | It goes. The shard's next trial waits for 30 s, and four times as long each time. |

A lane has one trial at a time.

## What remains

If both workers of a shard are starved alike, but keep up with lighter shards, that is a job too busy for them. Moving load by cores deals with it, and `reprise cluster` names the shard meanwhile.

## What a lane does about slow workers

| If | Then |
|---|---|
| A copy falls 2.5 s behind another that keeps up, or its worker hears its leader a second late | The worker counts as slow. Its copies that lag are replaced if a worker is free, and it gets no new ones for 30 s, and four times as long each time, up to 32 minutes or its restart. One that still hears late loses all its copies at once. Workers that catch up together, as after an outage, are not judged. |
| A shard is behind on every copy | `reprise cluster` names it. Unless its workers keep up with other shards and its copies are about equally busy, one more copy is tried elsewhere. If that passes the last one, the last one's worker is slow. Otherwise the job is busy and stays, and the next trial waits 30 s, and four times as long each time. |
| A lane finds a worker slow, or does not hear one that reaches the control lane | That seat no longer counts, and another worker joins the lane. |

## What a lane does about other trouble

| If | Then |
|---|---|
| A leader is clearly slower than its peers, or workers and agents cannot reach it | It hands over, within about half a second. The word of agents, or of one worker, moves the lead twice, and then rests for 8 s, doubling up to 2 minutes. |
| Two copies disagree | The third decides, and the loser is evicted. A worker that keeps losing rests from that shard like a slow one. With no third copy, the two start again from the checkpoint in turn, after 1 s and then twice as long each time. |
| Two lanes' leaders cannot reach each other | After about 200 ms, crossings and reports go by way of another replica of the receiving lane. |
| A checkpoint cannot be loaded, or [is not the agreed one](../docs/specification.md#checkpoints) | The copy starts from an earlier one, and `reprise cluster` names the problem until the shard has a later one. |
| A part's state could not be loaded again | Its shard skips that checkpoint, and names the part. |
| A copy panics, its leader refuses one of its crossings, or an output stays disputed for 3 s though the digests agree | It throws its cells away, names the problem, and starts from a checkpoint after 5 s. The worker's other shards go on. A grid that panics is treated alike, and its journal node keeps its lanes; while all grids wait, no epoch begins. |

## Slow and failed nodes, in outline

| If | Then |
|---|---|
| A worker is slow | The other two copies agree without it, so nothing waits. After 2 s of silence its copies are replaced. |
| A copy or a worker is catching up | A follower feeds it, so the leader does no more work. If it has far to go, it gets [a new checkpoint](catching-up.md). |
| A copy falls 2.5 s behind another that keeps up | Its worker [counts as slow](#what-a-lane-does-about-slow-workers), and another joins the lane. If all copies are behind, one more is tried elsewhere, to tell a busy job from slow workers. |
| A leader dies | A follower stands as soon as the connection closes, or after 42 ms of silence in a busy lane. That wait grows on unpunctual machines, and if elections are frequent. The winner first [takes back what two copies have run](fence.md), so at most one returns to a checkpoint. |
| Two copies of a cell have a second of backlog, which still grows | Its leader [rations its client messages](shedding-overload.md), and judges such a worker slow only if its twins are four times as fast. |
| A lane is slow | It delays the cells that are in it or call into it, and the hash chain. |
| A data lane is down | For up to 6 s, copies also send queued commands by way of the control lane's nodes. |
| A leader or gateway fails with replies on their way | A new leader [passes them again](replies.md#undelivered-replies). Every gateway keeps a tail of all sessions' replies, so a client goes on from its [cursor](../docs/api.md#messages-and-replies) at any node. |
