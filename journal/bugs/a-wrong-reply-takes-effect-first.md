# A wrong reply or message took effect before it was found (open while a twin is late)

**How it showed.** A client got the reply of a copy with bad memory, or a service got its call, though the twin was at work. The fault and the jobs' marks came about half a second later.

**Found by.** The author of the audit of wrong sends, while measuring what waiting would cost.

**Cause.** Replies, and crossings other than a cell's end or failure, did not wait for the twin, because a slow worker then [stalled every route](../wrong-copies.md#letting-everything-wait).

**Fix.** From semantics 3 they wait for a second worker's claim, like commands, and never leave while the copies are known to differ. But they do not wait for a twin that is late, which the lane's leader judges:

| The twin | Why this sign |
|---|---|
| Reports 150 ms behind, and has not just seconded a claim promptly | It shows in all of a dead or slow worker's shards at once, so a route waits once and not at each hop |
| Was over 50 ms late three times in a row, within the last 2 s | A slow feed, or a busy shard |
| Has a round trip to the leader that is half as long again as the first copy's, and 10 ms more | With only the other two, a worker that was 20 ms slow held the routes' p99 at 80 ms for as long as it lasted |
| Has not answered in 250 ms | The bound, as for commands |

A cell waits once it holds 2 MiB that way.

**Tests.** `TestRepliesAndCallsWaitForTheTwin`, `TestNoRouteKeepsWaitingForALateTwin` and `TestACellsMessagesKeepTheirOrderAndHoldUpNoOtherCells`. The wait hides some planted bugs, so their tests now run as if the twin were late.

**Cost.** Each hop takes a round trip more and the slower copy's time, and a twin that sends anything is no longer fed in batches. This is `corvane --scale 0.1` without its events, for 20 s on 10 cores,
with the same worker failed in each run. The figures are medians of three runs.

| | Before | After |
|---|---|---|
| Cores | 3.7 | 4.4 |
| Route p50 of jobs that call a service, ms | 9.7 | 15 |
| Route p99, ms | 18 | 25 |
| The same over 8 s with a worker 200 ms slow; from its second second on | 23; 19 | 169; 27 |
| The same with a worker 20 ms slow | 22; 19 | 69; 21 |
| The same with a worker paused for 2 s | 28 | 158 |

In one `reprise audit`, a worker that was slowed, paused, cut off or killed stalled a route for at most 217 ms.

**What remains.** While a twin is late or gone, the other copy's word takes effect, and is [audited](a-wrong-reply-went-unreported.md) afterwards. So a wrong answer now needs bad memory in one worker while the other is late.
With two copies no rule closes that: a right copy with a silent twin and a wrong one look alike, and to wait for a replacement stalls every route through that worker for seconds. A third copy of every shard would, at half as many cores
and as much memory again for workers, and would need three of them. That was not built. `TestNothingWrongTakesEffectWhileTheTwinIsLate` is expected to fail.
