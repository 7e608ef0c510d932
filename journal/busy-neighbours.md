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

## Still open

- A ceiling takes about 100 ms to arrive, and the fuel until then is owed. The hash then lags by that, times how many busy jobs start on each core.
- With 128 busy jobs on 32 cores that was 5 to 11 s, since their fuel took about 2.5 ns. A busy job that is also sent messages is slowed only after 5 to 10 s, and only until its worker has caught up, so the hash lags in waves.
- Shards still move whole between workers, so one worker can be short while another is not, until the imbalance has lasted 5 s.
- A worker that stays slow lowers the ceilings of its jobs, although their twins could keep up.
- Jobs that each end within 100 ms never get a ceiling, and one operation of up to a second is not cut up.
- Exports, the debugger, the web page's timelines, checkpoints and the archive wait for the chain.
