# Replaying without carried bytes, and without a barrier

Full replay must derive each crossing before the cell that receives it can go on, across any number of workers. The live run
proves that an order exists, so we do not compute one. A stamp without its body blocks only its cell, derived crossings are routed
as they appear, and the grid seals an epoch as soon as the requests stamped in it exist. Hashes are chained behind execution.

## Never hanging

If a cell diverges, a stamp may wait for a crossing that never comes. A timeout cannot tell that from a slow cell. Instead every
task is counted from when it is posted until its worker has nothing left to do, across pipes too. At zero with epochs missing,
nothing can ever happen. A wrong checksum and a wrong hash are handled by doing nothing: the replay comes to rest at the first epoch
that it cannot complete, and only then is the cause looked for. So the report is the same on any number of workers, which it would
not be if the first worker to notice won. The same stations run in a fixed order on one goroutine for the simulator.

To name the record, workers keep the blocks of unverified epochs. Running the cell again afterwards would need no memory, but would
hide exactly the nondeterminism that we are looking for.

## Speed: first trials

The target is ten times real time for `corvane` on 32 cores. We measured scale 0.25 (82,000 messages/s), 17 s from a real cluster,
on a 32-core AMD EPYC with about 20 cores busy otherwise:

| Workers | Times real time | CPU seconds |
|---|---|---|
| 1, 4, 8, 16, 32 goroutines | 1.8, 4.1, 4.9, 7.2, 7.8 | 13.3–14.3 |
| 8, 16 processes | 4.8, 4.8 | 23.5, 28.0 |

A second run on 32 goroutines gave 3.6, so the other work matters a good deal.

- Our first figures were over 20, and wrong: the span that we chose was mostly the idle start of the run. A what-if that could not
  find its fault in that span gave it away.
- Cells take 64% of the CPU, the collector 10%, reading 4% and the grid 2%. At 0.8 cores for each logical second here, the full
  load needs about 3.2, so ten times needs every core. The gain has to come from the VM.
- We suspected the chain through the grid, or uneven shards. But 64 and 128 workers were no faster (6.0 and 5.0), and the wide job,
  one cell at this scale, takes 1.7 s to replay alone. That caps the whole at about 11.
- Processes stop gaining at 8, and cost nearly twice the CPU. Each crossing passes two pipes and the parent, and a linked call is
  several in a row. They show that workers share nothing; goroutines are for speed.

## Speed: why most cores were idle

At full scale, 20 s of `corvane` replayed at 2.7 times real time on 32 goroutines, with about six cores in use. All figures below
are from the same 32-core machine with 11 cores or more taken by other work, so wall times are poor and vary by a third.

We suspected the 13,000 calls a second that pass through four service cells in stamp order, and the cost of waking threads.
Both guesses were wrong. Timing each station showed one that was busy for 5.0 to 5.7 s of a 6.4 to 7.4 s replay: the wide job, a single cell
of 4,700 processes. Alone, with no dataflow at all, it takes 4.6 s for those 20 s, mostly in cache misses. Each service's station
took about 1 s, the grid's 2 s, and reading a lane 1 s. So no scheduler can pass about 4.3 times, and the earlier conclusion that
"the gain has to come from the VM" missed that the cap is one cell, not the sum.

| One pass over 20 s of load | Wall s | CPU s |
|---|---|---|
| A goroutine for each of 16, 32, 128 fixed shares | 7.8, 7.9, 10.2 | 45, 47, 47 |
| A pool of 30 threads over 128 shares, crossings first (chosen) | 6.4 | 47 |
| The same, with idle threads spinning for 1 ms | 7.4, 6.8 | 67, 63 |
| Spinning, over 32 or 512 shares | 6.8, 9.2 | 65, 96 |
| Spinning, with the collector at 400% | 7.0 | 65, and twice the memory |

The pool stays, since it gives the heaviest cell a thread to itself; on another recording it took 7.5 s against 8.2. Spinning
bought nothing for 40% more CPU, and is gone. At 512 shares the grid's station, which sends each of them every marker, became as slow as the wide cell.
We did not split the wide job more finely in the benchmark, which would improve the figure and not the product.

## Stretches side by side

The way past one cell is to run it at several times at once. Checkpoints cut the history into stretches, and each is replayed
from its own. That alone would trust the checkpoints, so each stretch saves its state at its end, and the next one counts only if
it loaded the same bytes. Otherwise we run on from the last proved checkpoint in one pass: a bad checkpoint is no fault of the
journal, and the verdict must not depend on the number of workers. A divergence in a joined stretch is reported as found and not
run again, for the reason given above.

We choose at most eight cuts, as even as the checkpoints allow, and start all stretches at once. A queue of every stretch would
balance better, but would load and save the whole grid at each checkpoint, however close together they are.

The outbox was the hard part. It holds every crossing not yet settled, so also some that are stamped already: 523 against 53
in flight at one cut. Comparing bytes would mean deriving what "settled" was. Instead we compare effects: a crossing that only
one side holds must not be asked for by a later stamp. A repeated stamp, which the outbox would otherwise vouch for, has a test.

The first version required each derived leftover to be in the next outbox. It passed every test, and failed on the first real
journal, because the 470 spare crossings of the starting checkpoint are left over for ever. The verdict was still right, but
took 51 s. `Report.Stretches` now shows such a fallback, and the tests assert it.

| 100 s of `corvane` after a 14 s lead-in, four stretches | Cores taken by other work | Wall s | CPU s |
|---|---|---|---|
| Before: one pass, 32 goroutines | 13 | 30.3 | 204 |
| Stretches, 30 threads | 13.5 | 18.0 | 225 |
| Stretches, 15 threads | 13 | 17.3 | 216 |
| Stretches, 30 threads | 11 | 15.8 | 221 |
| Stretches, 21 threads | 16.5 | 23.0 | 212 |
| Stretches, 30 threads | 17, 20 | 29.5, 34.4 | 239, 237 |

Under equal load that is 5.6 times real time against 3.3, counting only the 100 s (6.3 at best), and peak memory of 3.2 GB against 0.8. **Ten times is not
shown.** In the 18.0 s run our threads spent 178 s waiting for a core. The two floors are the wide cell, 8.7 s of CPU in the longest
stretch plus about 1.3 s to load the checkpoints, and 225 CPU seconds over 30 threads, or 7.5 s. So on a free machine we expect about 10 s for
100 s, and 120 s adds no longer stretch. A 20 s run has no checkpoint to cut at, and stays under the 4.3 of its wide cell.

## One job

From that run, on an idle cluster on the busy machine, we replayed the five longest-lived finished jobs of each ordinary class and 15 more at random.
The medians were 18 to 57 ms, and the slowest took 113 ms. A service took 2.6 s and the wide job 24.8 s; both run on one core, and their
cost is their own messages.
## The second containment test

"Derive all crossings afresh; one with no stamp arrives at the next marker" needs to know, when a crossing is sent, whether a stamp
for it lies ahead. Reading all stamps first takes memory that grows with the journal. Instead a cell keeps its stamps until its
digest first differs from the saved one, and loses them all from then on. That needs no look-ahead and keeps each stream in order.

The first version matched a stamp with the oldest waiting crossing of its stream. But a stream goes to a lane, not to a cell, and a
blocked cell lets later stamps pass. Sound cells were taken to have strayed, and the test reported breaches before the fault.
Stamps are now matched by number.

Excuses are computed from requests, links, groups and quotas, forward in time, and never from whether a job changed. Excusing
everyone who ever shared a device would pass anything. For the outage of the run above, test 1 compared 731 jobs and test 2 compared
249, with no breach; 364 and 740 jobs changed with an excuse.

### A link outlives its jobs

Of 100,000 simulated seeds at commit 97a309e, 14 broke test 2: 11821, 20689, 29919, 34824, 46669, 47294, 61614, 63603, 68027, 72835,
79790, 90493, 95694 and 98750. We looked for a leak in the grid, a missing path or a flaw in the courier, by printing both runs' records.
All 14 had one cause. The first job named in each was a caller of the service, and had ended 1 to 88 epochs before the fault, with answers still on
their way to it. The fault reached the service, which strayed, so those answers arrived at the next marker instead of at their stamps.
A cell that has ended logs each answer that it rejects, and so its digest changed, one epoch after the service's.

That is the path from a service to its callers, but the calculation dropped a job's links when the job ended. Nor is it only an effect of
the courier: a service that answers sooner or later because of a fault moves the same record, as `TestAnswerReachesAnEndedCaller` shows.
The mirror case, a call on its way to a service that has ended, was in none of the 14; a directed test met it in 7 of 20 seeds.

| Option | Verdict |
|---|---|
| Keep links for ever | Excuses every past caller of a service, whatever changed it |
| Stop logging rejections in ended cells | Loses the record of what became of a message |
| Keep a strayed service's stamps for what it had already sent | Would not cover an answer that is sent after the fault |
| Reach an ended job when a crossing from a reached, linked job arrives at it, in either run | Chosen |

With that, all 14 pass. A change planted in an ended caller that no answer reaches is still a breach. No record or digest changes.

## The grid was a barrier after all

`heavy-work` replayed at one to two times real time, though its work is spread over several cells. Each seal needs the requests that are stamped before it, every
busy cell books a window about every ten epochs, and no cell got an epoch before its seal. So all cells waited for the slowest of each 100 ms, and the
replay took the sum of those waits. We had looked for one busy station, and there was none.

The control lane keeps its carried bytes, in archives too. The grid now takes a request's carried bytes as a prediction and runs on. An epoch is verified only once
each of its requests has been derived, and is the same byte for byte. A request comes from an earlier epoch than any that it affects, so by induction nothing vouches for itself.
Bytes that are missing or fail their checksum are simply waited for. We did not do the same between cells, where two crossings of one epoch could vouch for each other.

With that, a window of 32 epochs would have been the next barrier. A worker may now go on until it holds its share of 512 MiB in unverified records. Epochs go out 16 at a time.

Running further ahead exposed an old race. A stamp that repeats one that is still waiting took its place, so the epoch that was blamed depended on timing. `TestOutboxCannotVouchForAStamp` caught it.

| On free cores, seconds of wall time | Before | After |
|---|---|---|
| `heavy-work`, 16 s, 9 cores | 8.6 | 3.8, 3.6 |
| `corvane`, 15 s, 18 cores | 5.7 | 5.2, 5.2 |
| Another recording of it | 4.1, 5.1 | 6.2, 4.5, 5.3 |

So it more than doubled the speed of `heavy-work`, and **did nothing for a short `corvane`**, where the share with the wide cell runs for 3.2 s or more whatever the others do.
Loading the checkpoint and the 15 quiet seconds of its upload take another 1.2 s. That share also waited 0.9 s for a thread, but letting the stations that are furthest
behind go first gave 4.6, 5.2 and 4.9 s, which is no gain that we can see ([patch](experiments/replay-laggards-first.patch)). The larger window costs about 2 s of CPU in fresh pages.

We also timed each station's thread, on a crowded machine. With enough cores, a stretch takes at least as long as its busiest.

| Run | All stations, s | The busiest, s | It is | At best, times real time |
|---|---|---|---|---|
| `corvane`, 15 s, overloaded while it was recorded | 20.6 | 3.0 | One share of the cells | 5 |
| `heavy-work`, 16 s | 10.8 | 3.0 | One share | 5 |
| `backlog`, 16 s | 8.6 | 8.3 | Its only job | 1.9 |
| `tiny-jobs` at half scale, two stretches | 14.2 | 2.1 | The grid | Not limited by a cell |
| `big-state`, 16 s | 1.6 | Under 0.4 | | Reading the checkpoint took 2.5 s of CPU, mostly in copies. Two of those are gone. |

**Ten times is out of reach for a run with no checkpoint inside it whose heaviest cell uses over a tenth of a core.** That cell's steps are a chain, and only a saved state lets a second core
begin in the middle. Checkpoints every few seconds would give the figure, and cost the live cluster more than they save.

## Fifteen times

**Not reached.** `corvane` costs 1.4 to 1.8 s of CPU for each second, so 30 threads allow 17 to 21 times. The wide cell needs 4.5 to 5 s for each stretch of 30 s, which allows about 22. Fifteen
needs both nearly met at once. On a crowded machine that cell also waited 4 to 5 s for a thread, behind hundreds of light shares, so we tried to put it first.

| 120 s without carried bytes, wall seconds | A virtual machine whose host took about a third of its processors | A machine with a load of 30 to 100 |
|---|---|---|
| The first release | 27.4, 20.9, 17.9 | 19.3, 30.3, 13.5 |
| First come, first served, as now | | 15.7, 38.9, 31.5, 20.4 |
| The station that has worked most | 27.8, 26.1, 25.3 | 33.3, 37.0, 28.7 |
| The one with most work left ([patch](experiments/replay-busiest-first.patch)) | | 25.5, 20.4, 15.4, 26.7 |

The first ranking is no better and probably worse, as it favours the stretch that is ahead and leaves the last to run alone. The second may help, but the noise hides it, so it is not in. It should be timed on a quiet machine.
With 32 or 16 shares in place of 128, more mixes overlap, which saved 9% and 13% of the CPU in one run each, and no wall time.

## Several machines

At ten times the load, the check took 14 to 17 minutes on one machine of 8 cores. Worker processes already shared nothing, but each had one thread and a pipe of its own.

| Option | Verdict |
|---|---|
| A stretch for each machine | No traffic between them, but 120 s has four stretches, and each machine must hold the whole grid's state |
| Machines read their own lanes and send crossings to each other | The least traffic. Each needs credentials and a connection to every other, and counting the work under way gets hard |
| One process reads, runs the grid and passes on crossings; each machine runs 32 shares on all its cores | Chosen first, and still there as `--relay`. A machine needs only a byte stream, so `ssh` will do. |

All inputs pass through the one process, in and out. At ten times the load that is 149 MB/s for each second replayed, so a link of 250 MB/s allows about 1.7 times real time.
Crossings overtake epochs in its queues. It has been run with up to seven processes on one machine, and through the benchmark's sites over TLS, but not timed on separate machines.

One stream reads a lane at 175 to 320 MB/s, and `corvane` on a single lane writes over 20. So a replay with fewer than four lanes reads each chunk in several streams. We did not time that either.

### Machines that read their own lanes

On seven machines that design ran ten times the load at 0.6 times real time, and twenty times at 0.3: all inputs went through one link. Reading elsewhere is not enough, though. The grid is
one thread, and from its 1.2 s for 30 s of `corvane` we expect it to allow only two to three times real time at ten times the load. So machines are first dealt to stretches, each with its own grid, and then to lanes.

A machine looks like one worker to the replay, which sends it markers and decisions. Crossings between its own cells never leave it. That broke the count of work under way, since one of its
workers could settle while another was busy with an uncounted crossing. A machine now settles its orders only when it is at rest as a whole.

| 45 s of `corvane`, four processes of four threads on one crowded machine | The first process's CPU | Wall |
|---|---|---|
| It reads and relays | 22.5 s | 31.6 s |
| They read the cluster | 7.2 s | 24.3 s |
| They read the archive | 7.4 s | 31.2 s |

In that design, crossings between the machines of one stretch still passed through the first process. Every digest still does.

## Without carried bytes, the grid was still a barrier

Predicting requests helps only where their bytes are read, and the benchmark reads none. There a cell got an epoch only once the grid had decided it, and the grid decided only once
it had the requests of one or two epochs before. Across a network that is a round trip, and the slowest cell, every few epochs.

But a cell needs only its own decisions, and a job of `corvane` gets one every few seconds. A lane keeps each decision's header when it drops the body, in the archive too. So the
header now serves as a stamp: epochs are dealt as they are read, a named cell waits before it enters that epoch, and the others run on.

| Option | Verdict |
|---|---|
| Run each lane alone on carried bytes, and compare sums of what was sent | No traffic at all, but it needs the bytes that a replay must do without, and two crossings of one epoch could vouch for each other. Not built |
| Deal jobs to machines by who talks to whom | No round trips, but each machine would read a part of every lane. Not built |
| Run ahead of the grid blindly, and roll back | Needs a copy of each cell's state. Not built |
| Headers as stamps | Chosen |

Headers have no authority. An epoch counts only once the grid has derived decisions for exactly the named cells. If they differ, and so do the grid's records, that is reported as found.
If the records are right, the stretch begins again and waits for the grid in every epoch. Nodes of the first release send no headers, so that is what a replay of their cluster does.
The first test of this found that the second try began from the hash at which the first had stopped.

Programs were the one complication. A shard forgets those that it keeps at each checkpoint, and a start from before it may now arrive after it. It forgets them once a decision lies beyond.

### Crossings between machines

At ten times the load we estimate 80 MB of crossings between machines for each second replayed, so the first process's link of 250 MB/s would allow three times real time at best.
Machines now connect to each other. The replay makes an authority for each stretch, and a machine listens on the address from which it would reach the journal nodes. Nothing
waits for that: crossings take the old way until a connection is up, or for good. A connection that breaks later fails the replay.

Knowing that all is at rest was the objection before. Each machine tells how many bytes it has sent to and had from each other one, but only while it is at rest. A pair whose counts
differ is work under way. With that count removed, planted divergences are reported wrongly and sound journals fail.

| 12 s of `corvane`, one stretch, four processes of five threads on a crowded machine, one run each | Wall s |
|---|---|
| Before, with 1.5 ms added each way | 15.8 |
| Now, with the same delay | 7.6 |
| Now, with none | 3.4 |

What is left is the chain of calls. A caller's next call follows the answer that was stamped before it, so **one stretch goes no faster than the live round trip to a service over the replay's**.
This recording was made on one machine, so the delay is as long as its live round trip. On separate machines a live call took about 23 ms and a round trip 3. Stretches multiply the figure.

### One machine

Timing each stretch showed that the first 2.3 of 6.9 s went on fetching checkpoints, with three cores busy. All reads shared one HTTP/2 connection, which carried about 200 MB/s.
With a connection for each read that takes 0.5 s, and the journal nodes spend half the CPU. It gained more here than the end of the barrier, which gave 5%: threads were short, not work.

| 48 s of `corvane` with a checkpoint every 12 s, without carried bytes, at a load of 50 | Wall s | The replay's CPU s | The cluster's |
|---|---|---|---|
| Before | 6.8, 7.6, 7.1 | 114, 118, 116 | 9.6, 10.7, 10.1 |
| Now, which includes a cheaper interpreter | 4.5, 5.0, 4.4 | 101, 103, 102 | 4.8, 5.1, 4.9 |

That is 9.6 to 10.9 times real time, against 6.3 to 7.0. **Fifteen is not shown**: the machine was never free, and we did not time 120 s, over which loading counts for less.
Cells take two thirds of the CPU, and nearly half of that is the workload's own `mix`. The wide cell alone needs 0.2 to 0.25 s for each second when all cores are busy, so four stretches allow 16 to 20.

| Also tried, in alternating runs | Result |
|---|---|
| 128 MiB of unverified inputs and records in place of 512 | 4.0, 4.1 s against 4.6, 4.4, and 3.9 GB against 5.7. Kept |
| A thread leaves its share for one that others wait for ([patch](experiments/replay-yield-to-urgent.patch)) | Services waited half as long, but the whole took 5.0 to 6.4 s against 4.2 to 5.6, and was slower in all six pairs. With a delay between processes, no change |
| 32 epochs at once in place of 8; 64 shares in place of 128 | No difference that we can see |
| Huge pages for the heap, on a host that gives them only when asked | 5 to 17% less user time, and up to twice the system time. It is the host's setting, and is left to it |

## A replay in outline

Replay of one job reads only that job's inputs, and skips its idle epochs. Replay of the whole grid derives every decision and crossing
again. It cuts its span at checkpoints into up to eight stretches that run side by side, and counts one only if it began in exactly
the state in which the one before ended. Otherwise it goes back, and runs to the end in one pass.
A lane names the cells that had decisions in each epoch, so only those wait for the grid; if the names are wrong, the stretch begins again and all wait.
Several machines are dealt first to stretches and then to shards. Each reads its own lanes, and sends crossings straight to the others.

## Running a replay on several machines

- With `--on`, each machine needs the same release. It gets your token, sees every job's data, and reads from the journal nodes; add `--relay` if it cannot reach them or must not have the token. Without `--relay`, machines also connect to each other on a free port, with TLS; where a firewall stops that, your machine passes their messages on, which is slower. A machine that is silent for a minute fails the replay, by name. On one machine, leaving out `--workers` is fastest, and a lower `GOMAXPROCS` uses less memory.

## Reading a divergence

| It shows | Then |
|---|---|
| Two records, or `a block with digest …` | The job did something else. Read its log around that epoch, and report it as a bug. |
| `no such crossing`, another checksum, or `epoch hash …, from the same digests` | Suspect the journal. Replay from the archive, or another replica. |
