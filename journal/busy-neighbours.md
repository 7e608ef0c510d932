# Busy neighbours

## The problem

Routes waited for nobody, but everything behind the hash chain waited for the slowest cell of the grid. Three busy jobs in one shard shared one
thread, so with cores to spare they put verification 53 s behind in three minutes, and a stranger's `logs` took 65 s. With more busy jobs than cores, the
lag grew by a second each second. A cell's fuel is fixed by the journal, so a worker cannot just run it less.

There were four separate causes, and no one cure was enough.

| Cause | Cure | What is left without it |
|---|---|---|
| A shard has one thread | Busy cells run on any core | Three jobs lag on an idle machine |
| Three seconds of saved fuel could go in one epoch | A pace | Every long computation stops the hash for 1.5 s, and cannot be cancelled sooner |
| Jobs may want more than there is | Journaled ceilings | Lag without bound |
| A job's records waited for the chain | Ask its own copies | Every transient below reaches strangers |

## Any core

A cell could already leave its thread for one long operation, on its coroutine. Now it does so whenever it has used a million fuel since it was last idle, for four
million at a time. It takes its next inputs along and brings its outputs back, or a busy handler of small messages would bounce at each. A goroutine for each cell
would cost a handover for every message of every light job.

Lowering the priority of those threads was not tried. A coroutine cannot move between locked threads, and a collection must wait for every thread to stop.
Busy cells get a fixed number of places instead. A cell with an order to stop ahead of it goes first, as it has to catch up before it can obey.

The first version gave a local worker a quarter of `GOMAXPROCS`, which is already a share. Every wait was good, and only the processor time showed that 9 of 32
cores were in use where 24 were meant.

## The pace

A smaller store of saved fuel was the plain fix, but the store carries routes through an election, when no marker comes. So there is a second store, of 50 ms, that each
input tops up. Its rate is 1,500 millicores: fuel took 0.2 to 3.3 ns in `BenchmarkFuel`, mostly 1 to 2, on a busy machine. A lower rate would slow short computations on quick ones.

## Ceilings

| Option | Verdict |
|---|---|
| The grid divides the cores among live jobs | A fault would change outsiders' fuel. |
| Record how far each cell got | An input for every cell and epoch, and two copies get to different places. |
| Lower the job's `millicores` | Takes the saved fuel from a lone job whose only fault is slow fuel. |
| One planner for the cluster | Needs every worker's figures many times a second, and a way to take over. |
| **Each worker names ceilings, and the cell keeps the lowest** | Chosen. No worker needs to know of another, and a dead one's lapse. |

The planner works in measured time, not in fuel, and asks the grid whose each job is. It does not integrate the lag: a lagging cell is running old entitlements, so a cut
shows no effect until it has caught up. It divides the cores outright, and takes off what would clear the lag in a second.

Lag alone is no sign of a shortage. A copy after a takeover, or a worker that was paused, is far behind and gaining, and a ceiling would slow the job on its healthy twin too.
So a cell must be slower than the clock twice in a row. In 30 s of `corvane` with node faults, on a machine at a load of 47, no ceiling was asked for.

That was not enough. On separate machines the wide job twice fell 5 and 12 s behind after a change of leader, with cores to spare. The likely cause: all messages of a stall lie in one
epoch, so their handler seems to stand still, and once it has a ceiling its mailbox keeps it at that ceiling. A cell with an input for each 50 million fuel must now lose ground for 5 s, and a
copy says nothing until it has caught up. On a starved machine such a cell then kept a ceiling of 15 millicores for 36 s, so it now keeps one only while it is behind. The [figures](measurements.md#beside-busy-jobs) are from before that change.

At first a slowed cell woke at every marker, and at a few millicores the epoch cost more than the work. It now rests for up to 100 ms. On two shared cores, one run each, 140 busy
jobs settled at 1 millicore before and 3 after, but 64 jobs at 9 before and 5 after, so the gain is not established beyond the first case. Their start held the hash back for a minute, and for 25 s.

Admission by the sum of `millicores` would allow 64 idle jobs on 32 cores. It holds back only an owner whose busy parts get under a hundredth of a core each.

## Reading ahead of the chain

Journaling each cell's digests as soon as they agree would change the index, the archive and every reader, all of which rely on whole epochs. But the copies hold every digest
that is not journaled yet. So while the chain is over 25 epochs behind, a query asks the lane's leader, which compares the two copies for that one cell. It costs nothing until it is
needed, and stores nothing. `status` uses the same question.

## Cancelling, and the long lags

A cancelled cell must first run all the fuel that it has earned. Its first ceiling came 100 to 200 ms after its start, by when it had earned 300 million, at 2 to 5 ns each. Under churn that
debt alone can fill a small cluster, whatever the ceilings. And an hour's run had once shown a hash 28 s behind. On two cores we saw 21 s within the first minute, growing by a second each second: one cell was getting no turns at all.
Slowed cells go idle between epochs, so they ranked as short work and went first. The starved one had used no core, so it counted as owing nothing, and nobody was cut for it.

| Change | Why |
|---|---|
| A slowed cell ranks as lengthy, and every fourth turn goes to lengthy work | Nobody starves |
| What a cell owes follows its ceiling, and cuts go to an eighth | A starved cell's neighbours make room |
| A cell that is to stop takes a place at once | It had waited for another's trip between each two of its own |
| A worker names the owners who are short, and their new jobs begin under a ceiling for 300 ms | No debt under churn. A stranger's job is not touched. |
| The control lane's leader names an owner who starts more cells than there are cores | The first burst. Quicker notes at the worker did not do: collections held them up for 50 ms at a time. |

A slow start for every job needs no input, but would cost a lone computation up to 100 ms. It was not built.

| Longest wait in ms | Before | After |
|---|---|---|
| 128 jobs start at once on 32 cores; one run of 8 s before, and three of 7 s after: a cancellation | 1,772 | 106, 160, 113 |
| The same: the hash | 7,710 | 1,680, 1,110, 1,560 |
| 8 jobs on 2 cores; 15 minutes before, and the first 43 of an hour after: a cancellation, after the first 5 s | 1,641 | 964 |
| The same: the hash, whose median went from 2,030 to 230 over the whole runs | 21,210 | 4,280 |

That hour ran on a machine with a load average of 25 to 160, and each second we logged the cores that the cluster got and the time of a sync. No route, log or replay of the first 43 minutes
took 0.7 s. A cancellation in the first 5 s took 2.3 s, before the threshold for a burst was lowered to the number of cores. Then other work was given priority. All the long waits lie in seconds
in which the cluster had little more than one core, or a sync took 0.15 to 1 s, but for a cancellation of 1.1 s and the tail of the longest lag. So the hour as a whole missed its aims:

| Wait in ms | Count | Median | p99 | Longest |
|---|---|---|---|---|
| Route | 617,075 | 11 | 138 | 2,362 |
| Logs; replay | 4,833 | 179; 165 | 388; 325 | 1,105; 1,134 |
| Cancellation | 6,085 | 43 | 317 | over 10,000, twice |
| Lag of the hash | 6,979 | 230 | 11,270 | 36,590 |

Every answer was right. The stalls of routes came with those of the disk. The cancellations came while each worker had 0.18 of a core, which new jobs used up even at 200 millicores. So a worker now names
a pace for them that is no higher than its own ceilings. With the whole cluster on one core, in two pairs of 50 s, the longest cancellation went from 4.0 and 1.8 s to 0.8 and 1.0, and the median lag from 3.3 and 3.7 s to 1.2 and 1.1.
No hour has been run since.

## Still open

- A ceiling takes 100 to 200 ms to arrive, and the fuel until then is owed. That still counts in full for old jobs that turn busy together, and for many owners who each start one.
- A busy job that is also sent messages is slowed only after 5 to 10 s, and only until its worker has caught up, so the hash lags in waves.
- Shards still move whole between workers, so one worker can be short while another is not, until the imbalance has lasted 5 s.
- A worker that stays slow lowers the ceilings of its jobs, although their twins could keep up.
- Jobs that each end within 100 ms never get a ceiling, and one operation of up to a second is not cut up.
- Exports, the debugger, the web page's timelines, checkpoints and the archive wait for the chain.

## Every shared bound

| Shared | Rule |
|---|---|
| A node's reads | A researcher gets 64 MiB a second, where a call counts 16 KiB and a list four times its size; 2 to 4 lists or logs at once; half of the node's replays; and 5% of a grid's time. |
| A journal node's cores | Replays, deriving records and compiling get a quarter each. The parts and stretches of jobs' replays share two thirds. |
| A node's connections | It accepts 500 a second, and keeps 4,096 that have shown no token. The last quarter of its room is for callers who hold little. Of requests without a known token it keeps the newest 1,024, for 30 s each. |
| A node's memory for callers | [One account](../docs/api.md#limits) prices connections, open requests and unread answers. Those that have stopped reading are ended first. |
| A lane's room for early messages | Past 512 KiB a second, a caller's messages for an epoch that the gateway has not seen wait at the gateway. |
| Starts | The control lane's leader charges each submission to its owner at once, until the workers and the grid's host report on it. See [Memory](../docs/operations.md#memory). |
| The journal and the grid's time | Owners take [turns](one-admission-rule.md), at the pace at which work is finished. A burst of messages enters in pieces of 4,096. The grid's checkpoints are made in steps between epochs. |
| A worker's cores | Busy cells get all but one. When a cell is 20 ms behind and losing ground, 85% of them are divided among owners, by a journaled [ceiling](../docs/specification.md#inside-a-cell). The lane's leader grants the pace that two copies can keep. New jobs begin slowly if their owner is short of cores, or starts more cells than there are cores within 250 ms. |
| A part's backlog | Past a second, its client messages are [rationed](shedding-overload.md), and its owner may wait for new windows. |
| A worker's buffers | A cell waits with 2 MiB of crossings unstamped, or 32 KiB for the grid. A shard has 32 MiB for those, 64 MiB for unsettled ones, and 4 to 20 MiB for inputs. A worker keeps a quarter of its cells' share in unsettled crossings, and the rest on its disk. Inputs beyond 4 MiB a shard have half of that share between them. |
| An agent's link and memory | A window gets its [next commands](../docs/specification.md#an-agents-rules) from a second before its start, and repeats at 512 KiB a second. A job may fill 16 of the agent's 128 MiB. |
| The grid's memory | Each owner may hold no more than is left of its [room](../docs/specification.md#the-grids-room). While no epoch settles, it keeps every decision. After 6,000 epochs and 128 MiB it refuses submissions, and after a million, epochs last 500 ms. |

## What owners notice

- An owner's new jobs run slowly for their first 0.3 s while that owner is short of cores, or starts more parts at once than there are cores.
- Many jobs that turn busy together can hold verification back for seconds. Other jobs' logs and replays go on, while exports, the debugger, checkpoints and the archive wait.
- An owner whose parts get under a hundredth of a core each must wait to submit more.
