# The independent check

## Problem

The simulator and the benchmark were written with the system, and share its idea of what can go wrong. The audit was
written from the documentation instead. It runs real processes, and judges only what clients and device agents saw.

## Design

- **Record first, judge later.** The run writes a trace; the judge is a pure function of it. This paid off at once:
  the judge twice had the wrong format for `word.hex`, and finished runs were judged again without being repeated.
- **A chain in the program.** Each part folds every payload into a running hash, which every reply, telemetry record
  and result repeats. One reply thus commits to the whole order before it, and the judge needs one pass where a
  linearizability checker would search.
- **Readers keep a running hash** after each response, not the records, so 38 million records can be checked from
  several readers. The first version kept every user's records, and a hostile job's storm took it to 9.7 GB.
- **Probes bypass the proxies**, or an isolated node would simply be unreachable and its refusal never tested. Each
  write probe is a new message, because a node may rightly acknowledge a repeat of one that it has.
- **Timing is its own check.** The command fails on it and the Go test does not. The test instead keeps a fault in
  force until the messages sent during it are saved, which catches a lasting stall on any machine.

## Can it fail?

The test plants 29 bugs in the trace, in the history that replay reads, and in a log file. Two real mutants were also built:

| Mutant | Run | What the audit said |
|---|---|---|
| A restarted replica does not wait for an absent peer | `forget-wiped`, `forget-rolled-back` | 228 of 228 probes answered that had to be refused; acknowledged jobs "not found" |
| `fdatasync` does nothing | Power loss on all three journal machines | 1,088 stale answers; acknowledged jobs gone |

Both first made the audit hang, and it had no verdict for an unfinished run. It now judges the answers given so far.

## Findings

No run lost an acknowledged input, delivered twice or out of order, diverged in replay, breached a scope, or showed a
reader a gap. What it found:

| Finding | Cause | Change |
|---|---|---|
| One broken link stalled a lane for as long as it lasted (7.1 s). Seen on separate machines; isolating whole nodes never showed it. | A marker needs two grid hosts to agree. A data leader cut off from the control leader loses that node's host, and its own goes stale. Raft saw nothing wrong. | The leader hands over to the one node that still gets seals through, and the lead does not return to a node whose host is silent. The new `cut-link` fault: 8 of 8 stalled for all 3 s before; 221 to 403 ms in 16 after; 285 ms at most on separate machines. Trusting one host was rejected, as it gives up the comparison. |
| A paused worker stalled a device's replies for 1.03 s | A journal node had restarted just before. It fed the other copy, but the agent renewed its subscription only once a second, so that copy's outputs were dropped. | Agents subscribe with each heartbeat, every 250 ms. Twelve such sequences then stayed under 100 ms. Gateways renew every 500 ms. |
| One job put 1.3 GB on every journal node in seconds, and took 12 s to cancel | A byte sent to another part cost about 1 fuel, though three replicas write it | 16 fuel a byte. The cancellation took about 1 s, and others waited 0.4 to 0.96 s, and 1.007 s on an overloaded machine. So bytes past 512 KiB in an epoch now cost 64: 595 to 769 ms in four storms on that machine. That is less gain than a quarter of the bytes should give, and the rest is not explained. |
| Quiet links were dropped after 10 s | The handshake's write deadline was never cleared, once short writes set none of their own. Seen in the nodes' logs, not by a check. | It is cleared. |
| The answer to a call could not be found in the log if the caller had ended (up to 58 in a run) | It was rejected with tag 0, since only the caller knew the tag | Answers carry their call's tag. |
| A job that failed while being cancelled ended as failed, with the reason `cancelled` and no error | The first order to stop fixed the reason, but part 0 fixes the state | Part 0's own failure sets both. |

Two trials were themselves wrong, and were replaced. The telemetry storm never blocked, so it hit the limit on one step
and failed, where it should have had to be cancelled. The exploding circuit had a window of 2 s, which on a busy machine ended before the
device had refused it; it now has a minute.

## Still open

The first two were taken up afterwards: see [hostile jobs](hostile-jobs.md).

- **Neighbours notice.** One operation may cost a second and cannot be paused: other jobs of the shard waited up to 751 ms.
  A job starts with three seconds of fuel, so a storm still begins with about 25 MB. On two busy cores a booking storm held routes for 1.4 s.
- **Memory is measured, not capped.** With parts of 64 MiB, and one of 512, the largest node held 1.3 to 1.6 GB. No rule
  keeps the sum of the parts on a worker within its machine.
- **Refill is slow.** After every worker's cache had been lost, reading 18,000 epochs four times took 57 s on a busy machine.

## Runs

One cluster on each virtual machine of 8 cores, with fresh seeds. Figures are the longest route wait.

| Scenario | Runs | Result |
|---|---|---|
| `nodes`, 52 faults | 2, and 1 on a shared machine | One node: 460 ms, apart from the 1.03 s above |
| Five replicas, 15 faults | 1 | One node: under 300 ms |
| `disks` | 2 | One node: 236 ms in the first, under 300 in the second. Full majorities refused, and lost nothing. |
| `outage` | 3 | 3,204 to 3,210 reservations and 59,586 to 59,644 records in one epoch; 65 ms in the first |
| `telemetry` | 2 | 38 million records each; 11 ms in the first, unless every worker was down; 548 MiB |
| `hostile` | 3 | Every program ended within the limits; waits as above |

On separate machines: three journal nodes and three workers of 2 cores each, a round trip of about 2 ms, and the audit on a seventh.
Three runs, 197,708 inputs, and no violation.

| Fault | Longest route wait |
|---|---|
| Power loss on one journal node or worker; a disk of 10 or 20 operations a second; 200 ms of delay; a one-way partition; a clock 30 s ahead; a journal node cut off from all workers | under 250 ms |
| One journal node partitioned, paused, or destroyed and replaced by an empty machine | 306 ms |
| 20% packet loss on one journal node | 513 ms |
| One broken link, after the change | 285 ms |
| Power loss on every journal node, back after 3 s | 3.7 s |
| Power loss on every journal node and worker, back after 2 s | 3.3 s |
| Three-way partition for 4 s | 5.3 s |

The plan of faults on separate machines is not in the repository. It only needs `reprise audit --cluster` to be running.

## The check before the work on speed

Clean builds of two commits, with fresh seeds, on one machine of 32 cores at a load of 14 to 55. No run was repeated, and all passed.
Stalls are the longest route wait. In `nodes` and `disks` they are for faults of one node, and in `telemetry` for stalled or full storage.

| Scenario | `157ea36`: seed | Inputs | Stall | `bc9ad06`: seed | Inputs | Stall |
|---|---|---|---|---|---|---|
| `nodes`, 55 faults | 730101 | 120,376 | 368 ms | 840210 to 840212, a third each | 126,285 | 440 ms |
| `disks` | 730102 | 19,098 | 157 ms | 840202 | 19,438 | 148 ms |
| `outage`: 3,209 reservations, 59,600 records | 730103 | 9,418 | 36 ms | 840203 | 9,257 | 52 ms |
| `telemetry`: 39 and 38 million records | 730104 | 11,714 | 31 ms | 840204 | 11,608 | 7 ms |
| `hostile` | 730105 | 18,374 | 225 ms | 840205, with `--what-ifs 3` | 16,807 | 338 ms |
| 8 faults on 5 replicas, 6 lanes and 24 workers | 730107 | 22,486 | 215 ms | | | |

Faults of several nodes stalled routes for longer: 2.3 s with every worker wiped, 2.7 s with every node killed, 4.1 s in the `forget` faults,
and 5.4 s while every journal disk was full. Seven replies were lost in `nodes`, as the promise allows.

At `bc9ad06`, `reprise bench workloads/small.json --node-faults` passed its six checks at 9,357 messages a second, with a p99 of 11.5 ms and
a longest stall of 16 ms. Both of its faults hit the same journal node, and so short a stall suggests that it led no data lane.

**One run failed**, on a build changed on purpose: `hostile` without its memory budget (seed 730106). A journal node held 2,556 MiB, against the
limit of 2,048. Every other check passed.

Four tests had been changed after they failed:

| Change | As strict? | Evidence |
|---|---|---|
| The simulator waits for 300 ms of quiet | Yes | The checks and the deadline are the same, and each planted bug is still caught. |
| Its results' tags start at 2²⁰ | Yes | With the old tags, each second outcome in the 22 seeds was a command's rejection, from another job or reservation. |
| `hostile` gives nodes a budget of 2 GiB | No | It now shows that a node keeps to a budget (1,563 MiB, just over Go's soft limit). It no longer bounds what a node holds under the larger default budget of a large machine. It has since been [restored](hostile-jobs.md#large-blocks-of-records). |
| The capped test allows 2,048 MiB of address space, and demands a resident peak within 1,024 | After a fix | The peak of the worker that is killed was never read. It now is: 785 MiB. The old cap of 1,365 MiB also passed, 3 of 3. |

Every promise has a check. These parts are checked less directly:

- "On a majority" is inferred from what survives faults. The audit does not count the replicas that hold an input.
- The audit varies the size of a replay (1 to 400 workers), but its live clusters are small. One slow node of 400 is covered by the
  [benchmark's runs](scale.md#400-nodes).
- Gaps between epochs are reported, but only routes' waits are judged.
- The audit's replays and containment tests use the product's own replay code, including its account of which jobs are exposed.

## After the work on speed

### What the audit had missed

| Change | Was it covered? | Added |
|---|---|---|
| Movable windows | No, nor was the calendar | Some jobs book them. The check `calendar` follows the grid's records of windows. Its least notice went from 20 to 10 ms when the grid's did. |
| Spread results | No | Results have keys, and must reach the part that the key names, under the id that the specification gives. A result may now be rejected only if its job has ended or its window was revoked. |
| Programs sent once for each shard | No: every job had the same program | Each chain starts from a number in the program's text. Half of the short jobs share three programs. |
| The catalog, fed from the live grid | Listings only at the end | Every second read probe is a listing. |
| Zero-filled segments | No: flips spared the zeros | They are flipped too, and so is the spare file. |
| Followers that commit first | By every reply, but a wiped node was always away for 1.5 s | `blink` brings it back at once. |
| Standby copies, HTTP/1.1 sessions | By the ordinary load | |
| One lane | No: the audit defaults to two | Runs with `--lanes 1` |

Seven more planted bugs show that the checks of windows, spread results and programs fire. A stale listing meets the check for stale reads.

### What it found

| Finding | Cause | Change |
|---|---|---|
| Neighbours of a flood of messages waited up to 195 ms. A new flood of 56 MB made it 269 ms. | Acknowledgements were as late as replies, so the wait was before the workers. A researcher's whole burst entered the lane at once, ahead of everyone's next input. We did not find out why an earlier run had shown only 73 ms. | Large requests go in pieces, at a pace for each researcher. In three runs each, messages: 92 to 159 ms before, 34 to 61 after; bytes: 144 to 269 before, 18 to 37 after. A window of unsaved messages was rejected, since a dead lane would hold it shut for the others. |
| The largest program held routes for 206 ms, against the limit of 200 | Compiling it takes about 0.45 s, so the Go client tried all three nodes, and each compiled and offered it. | The client waits in proportion to the source. That saves two thirds of the work, but little of the wait: 126 to 144 ms before, 96 to 144 after, on a busy machine. Its 7 MB still pass through two lanes in one piece. |
| Four replies came up to 2.2 s late when a worker died | A journal node had restarted 0.4 s before. Its relay drops outputs until gateways renew, every 500 ms, so only a new copy sent them again. Renewing sooner, as was done for agents, only narrows the gap. | For its first 2 s a relay keeps what nobody listens for. The cause is inferred from the times: ten restarts, each followed by a paused worker, did not repeat the stall. A unit test shows the drop. |

**One scenario was wrong.** With seed 910002 both lanes stopped for good in `forget-wiped`. A minute before, `rot` had flipped a bit in the
newest segment of the node that now had the only copy. We found that bit in the file. So two of three disks were stale, and the lanes rightly refused to go on.
The audit now restarts rotted nodes in turn before a fault that restarts several, and judges those restarts too. The run shows how long damage can
lie unnoticed: until a read from the disk, a restart or the daily scrub.

Two audits of one cluster also took each other's inputs for repeats, as their tags overlapped. Inputs are now found by job and tag.

### Runs on one machine

Several ran at once on 18 cores, on a machine at a load of 28 to 80. Stalls are as in the table above.

| Scenario | Before `258b336`: seed | Stall | `258b336`: seed | Inputs | Stall |
|---|---|---|---|---|---|
| `nodes`, 59 faults | 910001 | 409 ms | 920001 | 133,779 | **2,173 ms, failed**; 293 ms at `0265dc1` |
| `nodes`, one lane | 910002; 910007 | **Failed**, and 362 ms with the scenario mended; 289 ms | 920006 | 132,811 | 390 ms |
| 31 faults on 5 replicas | 910003 | 288 ms | 920007 | 71,795 | 247 ms |
| `disks` | 910004 | 267 ms | 920002 | 19,337 | 137 ms |
| `outage`: 3,211 reservations, 59,652 records | 910005 | 190 ms | 920003 | 9,350 | 29 ms |
| `telemetry`: 38 million records | 910006 | 49 ms | 920004 | 12,051 | 12 ms |
| `hostile` | 910009 | **206 ms, failed** | 920005 | 17,846 | 85 ms; the floods 18 ms |
| Six `rot`s before `forget` and `restart-all` | 910008 | Passed | | | |

The three failures are those above, and no run broke one of the five promises. Seed 920001 also lost 1,237 replies to messages that were sent
during `forget-wiped`, which the promise allows. With the relay's change it lost none.

### Runs on separate machines

Journal nodes and workers had 2 cores each, with round trips of 3 ms or more. Machines' speeds vary by up to a factor of 2. No run had a violation.

| Commit | Cluster | Seeds | Faults | Inputs |
|---|---|---|---|---|
| `258b336` | 3 replicas, 1 lane | 930001, 930002 | 21 | 320,834 |
| `258b336` | 5 replicas, 2 lanes | 930003, 930004 | the same 21 | 336,694 |
| `0265dc1` | 3 replicas, 1 lane | 930011 | 15 | 115,834 |

The first two clusters shared their machines, and four audits shared another. Routes there waited up to 755 ms before the first fault, and 1,044 ms
as the load began. We took that for crowding, and made the third run alone. It had no such waits.

| Fault | Longest wait, crowded | Alone |
|---|---|---|
| Power loss on a leader, a follower or a worker; a return with an empty disk | 787 ms | under 250 ms |
| A leader partitioned, both ways or one; one broken link | 797 ms | 254 ms |
| A leader or a worker paused | 949 ms | under 250 ms |
| A leader's disk at 10 or 20 operations a second; 200 ms of delay | 830 ms | under 250 ms |
| 20% packet loss on the data lane's leader | **1,314 ms** | 820 ms |
| Power loss on every journal node and worker, back after 2 s | 4.8 s | 3.3 s |
| Power loss on every journal node; on every worker | 4.2 s; 3.0 s | |
| Three-way partition for 4 s | 5.4 s | |

Packet loss is the one fault of a node that passed 1 s, and it is still open. The audit judges no timing for faults that it did not inject.

## After running ahead, and semantics 2

The promises had grown: a copy [runs entries before they commit](running-ahead.md), lanes change members and outlive wrong clocks, an accepted loss keeps
the archive, and a fault spares far windows. We read the judge against each, before running anything.

### What the audit had missed

| Claim | Why a breach would have passed | Added |
|---|---|---|
| Nothing that rests on a lost entry is seen | No fault made a leader lose entries that workers had taken, except by chance | `cut-peers`. In 9 such cuts, copies ran lost entries 55 times. |
| The same, for replies | Retries often bring the same inputs in the same order, and so give the same chain | A reply also carries its logical time |
| The same, for commands | They were never compared with the log, and all had one text | They carry the chain and its time, and must be in the log |
| No sound copy diverges | Replay excuses a recorded divergence, and nothing looked for one | One fails the run |
| Queries may lag | A reader that stood still for ever held a perfect prefix | Followers must reach the end |
| Far windows outlive a fault | No passing outage hit a device that had any, and no check asked | One does, and the check `calendar` asks |

Five more bugs are planted in the trace. Three real builds were also caught:

| Build | Run | What the audit said |
|---|---|---|
| The leader passes outputs on before their commit | `cut-peers`, 4 times | 28 answers that do not follow from the log |
| Crossings to other lanes are not held | The same | A divergence, a message delivered twice, a call lost, and a job that never ended |
| The follower's bug below | `wipe-workers` | A follower stuck at epoch 355 of 1,149 |

### What it found

| Finding | Cause | Change |
|---|---|---|
| A follower of a job's logs gave up with "connection reset", in long runs only | It had heard nothing for over 90 s; the reset merely ended the wait. After any gap in the cache it derived from a sparse tape with no end, which passes idle epochs only on its way to an input. Shorter runs had the same stall, and passed. | Epochs that are still to come are played one by one. |
| After `--accept-loss`, one lane never verified another epoch, so hashes and the archive stopped, also after a restart | The digests at the cut were trimmed to epoch 233, but kept the agreed checkpoints of 234, which we found in the log. Those were then saved, and copies that started from them could never report 234. The first release's restore has the same code. | They are trimmed too. So are the marks of later crossings, which by our reading would have been logged as a divergence. |
| A drained node kept a lane's index | The keeper looked for lanes that had left once a second, and the node was stopped first | It also looks when it closes. A node that is killed in that second still keeps them. |
| A lane's first jobs waited 2.4 s for replies | It was added 60 ms after the control lane's lead had moved, and a new leader moves no worker for 2.5 s | [New lanes are staffed at once](lost-machines.md#a-lane-that-is-added-as-the-lead-moves) |
| A leader that the agents could not reach kept a lane for 4.3 s; in another run routes waited 1.3 s | In the first, it chose a successor after half a second, and then sat out the backoff against frequent moves, which the earlier faults had built up | [Only handovers count against it](reach.md) |
| `telemetry` passed every check and exited 1 | The audit unmounted a disk while a stopped node still had a file open | It unmounts lazily |

A wrong guess: we first blamed the reset on `history/cluster` taking a broken connection for a bad request. Two tests of that passed at once.
`memory` no longer fails its telemetry check, since a job's states are now read without the rest of their shard. Its largest node held 2,033 MiB in one run, of 2,048 allowed.

### Tests that had been changed

| Change | As strict? |
|---|---|
| The benchmark's check 4 lets a fault list the holders of windows over a minute away later | **No.** It excused any job that ever ended, and the benchmark ends them all. They now have a deadline, and a planted bug. |
| The same check admits any heir | Yes: each must have got some of its fault's time, and all who got some must be listed |
| The audit's whole outages are for good, and its commands' windows do not move | Yes for what it checked, but the new default went unchecked (above). Commands in a window that moves are still not audited. |
| `TestSchedulesAddUp` allows far windows on a device that is down | Looser, as the rule now is. It applies that to its lanes under semantics 1 as well, which only the golden journals then pin. |
| `TestSharingSurvivesARestore` has 21,000 bytes, not 20,000 | The assertions are the same: the limit only sets where memory runs out. It no longer runs under semantics 1. |
| The simulator's test of one bad copy has no bad memory besides | Yes: it demands that only that copy is blamed. The test of an uncompared copy is unchanged. |
| The congestion test allows 3 answers without a majority | Stricter: it allowed any number |
| The clock tests | Stricter: 14 cases over time for 6 readings. |
| The export has 61 rows | Yes: still exact |
| The test of standby feeds is gone, and those of overlapping `mix` calls | So are the features. Long `mix` calls are no longer compared with an ungoverned run, only cut 20 times. |
| The client's test lets a session skip a number, and refuses it | Looser, as requests now overlap. It still demands that each message is saved once and in order. |
| The capped memory test builds without cgo | The same cap and load, but about 160 MiB that were threads' stacks are now heap. It tests what is released. |

### Runs

One machine of 32 cores, with fresh seeds. Stalls are the longest route wait in faults of one node. No run was repeated.

| Scenario | Seed | Load | Stall | Result |
|---|---|---|---|---|
| `nodes`, before the fixes | 90101 | 35 to 250 | 1,253 ms | **Failed**: the follower, and `timing` |
| `members`; `memory`, both before the fixes | 90102; 90103 | 35 to 115 | 2,413 ms; 79 ms | Passed, though the second's follower was stuck |
| `cut-peers`, 9 times | 90104 | 80 to 110 | 219 ms | Passed |
| `wipe-workers`, before the fixes | 90106 | 135 to 250 | | **Failed**: the follower, and the lost majority |
| `outage`, twice | 90201, 90401 | 70 to 185 | 445 ms, 125 ms | Passed |
| `disks` | 90202 | 55 to 70 | 269 ms | Passed |
| `nodes` | 90301 | 30 to 190 | 4,253 ms | **Failed**: `timing` alone |
| `hostile`; `memory` | 90303; 90305 | 40 to 190 | | Passed |
| `telemetry` | 90304 | 50 | 15 ms | Passed its checks, and **failed** to unmount |
| Cuts, clocks and lost machines on 5 replicas; on one lane | 90501; 90502 | 10 to 45 | 177 ms; 231 ms | Passed, with 46 and 70 copies that ran lost entries |
| `members` | 90503 | 10 to 45 | 730 ms | Passed |

One more run of `hostile` (90203) was stopped, as the machine's disk had filled. After the fixes, the lost majority passed 20 times of 20, and the replacement of
every journal node 5 of 5. `TestSeason` with the seed 77 left working devices idle for 0.19% of the time that a job waited, and revoked no window beyond a fault's reach.

The last round ran every scenario at `e51ae38`, three at a time, at a load of 10 to 115:

| Scenario | Seed | Inputs | Stall | Result |
|---|---|---|---|---|
| `nodes`, 78 faults | 90601 | 192,434 | 500 ms | **Failed**: `replay` and `containment`, below |
| `hostile` | 90602 | 21,007 | 336 ms | **Failed**: `timing` alone, for three programs, while the load rose to 115 |
| `members` | 90603 | 53,241 | 359 ms | Passed |
| `outage`: 3,213 reservations, 59,686 records | 90604 | 9,370 | 21 ms | Passed |
| `disks` | 90605 | 20,001 | 299 ms | Passed |
| `telemetry`: 38 million records | 90606 | 11,869 | 16 ms | Passed |
| `memory` | 90607 | 8,532 | 23 ms | Passed |

**Lost checkpoints.** In seed 90601, bits were flipped on one journal node, 9 s later on a second, and 11 s after that the third was wiped. The first had
restarted and counted as healthy, but a start reads no old packs. 61 shards' checkpoints were then sound nowhere. Three replays and eight containment tests
refused to start at them, and said why. The replay from the beginning and those of 20 jobs matched, and no input was lost. That is more damage than the fault model
allows, but the checkpoints could be computed again, and `checkpoint --list` draws on an index that still names them. [lost-checkpoints](lost-checkpoints.md) has the fix.

## After repeated replies, couriers and batches

The new promises were these: a reply is repeated or its loss announced; a revoked key is refused; a start with wrong clocks is survived; jobs and leads move by load;
five replicas pass entries through couriers; a twin stands by; the Go client batches its calls; a continuation borrows in instalments; and a replay outlives its checkpoint.

**The audit counted lost replies and never judged them**, so a run with "8 replies lost" had passed. It now demands every reply at a session, and at an agent
unless that was told, was killed, or its input was under way in a fault of several nodes. Two more planted bugs show that it fires. That run's history was not kept, and its 8 [did not come again](bugs/twelve-replies-that-were-never-traced.md).

The audit's load is too light for couriers or steering, and makes no burst of calls and no continuation. `internal/lab/outsider` does, and works out each answer in advance. With `-plant`, its
`session`, `stream` and `listing` checks each failed as they should; the others have no plant. It cannot see whether couriers or steering are in use, only that its load passes their limits.

### What it found

No run broke one of the five promises.

| Finding | Cause | Change |
|---|---|---|
| Journal nodes held 1,066 to 2,752 MiB, against 1,024 allowed | The collector's new room for 4 s of allocation, which a reader of whole logs earns. One seed peaked at 1,082 MiB with it, and 527 with the collector before. | Only workers get that room: 473 MiB |
| After that change, one still held 2,409 MiB | It had repaired its log. Each read of one repaired entry read the whole patch of 1 MiB, and kept it: 49 GB were read in about 15 s. The first release does the same. | Patches are indexed as segments are. The same read of the same folder peaks at 411 MiB, where it took over 1,337. |
| After `forget-wiped`, 11 replies came 8 to 13 s after their acknowledgement | Both streams of a session had broken, and it read the logs of all the jobs that it had ever messaged, four at a time and in any order. We inferred that from the times. | It reads the latest first |
| `devices.md` tries circuits that the release archive lacked | | It has them. Three links from its pages to Go source still lead nowhere there. |

**Two commands started 22 ms after their moved window's end** (`hostile`, seed 140110, at a load of 130). They lay in the window as first granted, which had begun at the agent
before the grid moved it: one's result is in epoch 4158, and the move in 4160. So epochs were running over 150 ms behind the agent's logical time. The agent did as its
protocol says, and ended the window on hearing; the job got both results, and `window_ended` for a third command. Since [leases](leases.md), a command waits until its window can no longer move (`TestTimeThatAMovableWindowWaitsForNewsIsReported`).

A wrong guess: we took the second row for the first again, until a heap profile showed the patches.

Not traced: a `kill:leader` of 1,058 ms, which did not come again; eight took 27 to 436 ms. In one run of the outsider, a large message waited 8.3 s while one journal node was killed, at a load of 95; with the same seed the longest was then 1.2 s.

### The first release, and the README

At `3436cf8`, a folder in which `6c412bb` had run its examples through a device's fault opened and switched rules, with two jobs still running. Six jobs' hashes and logs and the
grid's hash were the same under both builds. Its evidence verified, and its archive replayed and restored. That release's 14 tests of the programs in its docs passed against the new
cluster, with its Python package and with the new one. The README's commands worked in an empty home folder, from a release archive without Go, and from a `file://` clone with no cache.

### First round

One machine of 32 cores, at a load of 35 to 154, and often below other work's priority. Stalls are the longest route wait in faults of one node.

| Scenario | Commit | Seed | Inputs | Result |
|---|---|---|---|---|
| `members` | `3436cf8` | 140102 | 57,624 | Passed |
| `nodes`, 84 faults | `3436cf8` | 140101 | 230,648 | **Failed**: `limits`, and `timing` for the late replies and one refusal of 2.2 s. Otherwise 643 ms. |
| 20 faults on 5 replicas | `3436cf8` | 140103 | 65,838 | **Failed**: `limits`; 507 ms. Run three times more to find the cause. |
| `nodes`, with the first fix | `0a23bb8` | 140106 | 253,702 | **Failed**: `limits`, and `timing` with 1.8 to 5.5 s in four faults, all while the next row ran ahead of it. Otherwise 456 ms. |
| `bench` of `bulk`, 103 MB/s on 5 replicas; two nodes killed and two paused | `0a23bb8` | 140108 | 106,167 | Passed; 107 ms. Its faults missed the data lane's leader. |
| The outsider: 5 replicas at 32 MiB/s; 4 lanes at 48 | `3436cf8`; `0a23bb8` | 140104; 140107 | | Passed |
| The outsider on 8 lanes at 52 MiB/s, twice; in the second a lead moved by load | `0a23bb8` | 140109 | | Passed, with the wait above |
| `memory`; `telemetry`; `disks` | `b20839a` | 140111 to 140113 | 12,291; 13,400; 21,215 | Passed |
| `outage` | `b20839a` | 140114 | 10,446 | **Failed**: `timing`, with 1,261 and 1,042 ms, as the load rose to 130 |
| `hostile` | `b20839a` | 140110 | 32,190 | **Failed**: `calendar`, above, and `timing` with up to 1,388 ms in the same minute |

### Second round

Three runs at a time, and none repeated on one commit. At `6b0df2f` the load was 10 to 60. One more change then came, to a paused agent, and so most ran again at
`4e504b8`, beside the whole test suite, at a load of up to 154.

| Scenario | `6b0df2f`: seed | Inputs | Stall | `4e504b8`: seed | Inputs | Stall |
|---|---|---|---|---|---|---|
| `nodes`, 84 faults | 140201 | 225,062 | 432 ms | 140301 | 226,140 | 503 ms |
| `members` | 140202 | 46,807 | 204 ms | 140302 | 50,956 | 416 ms |
| `outage`: 3,213 and 3,212 reservations | 140203 | 9,287 | 20 ms | 140303 | 9,312 | 24 ms |
| `disks` | 140204 | 20,170 | 307 ms | 140304 | 20,510 | 281 ms |
| `hostile` | 140205 | 17,960 | 59 ms | 140305 | 16,998 | 89 ms |
| `memory` | 140206 | 14,389 | 28 ms | 140306 | 14,112 | 61 ms |
| `telemetry`: 38 million records | 140207 | 11,675 | 20 ms | 140307 | 12,055 | 21 ms |
| 20 faults on 5 replicas; then 9 pauses and cuts, mostly of agents | 140208 | 64,380 | 511 ms | 140308 | 23,288 | 24 ms |

All passed at `6b0df2f`, with no reply lost. The largest node held 483 MiB in `nodes`, and 1,906 of 2,048 allowed in `memory`. The checks of the first release's data and programs passed again there.
All passed at `4e504b8` too, again with no reply lost.

The outsider passed three times at `6b0df2f`: on five replicas with seed 140209, on 8 lanes with 140210, where two leads moved by load, and on five replicas with 140341. That seed was
picked because it fails the data lane's leader, five times, which the others had missed. No reply in that run waited over 284 ms. A continuation waited out a pause of 3 s of two journal nodes and a worker.

| Test that had been changed | As strict? |
|---|---|
| The gateway's tests repeat a call that is `unavailable` (`80a1597`) | Yes for answers, and batches now demand one result for each call. **No** for availability: a node may refuse for a minute, and a look-up that blocks a message for 5 s is tried again. |
| The planted lie about packs also withholds their pieces (`ae9adb8`) | The check is the same, but the plant is grosser. It no longer shows that a claim made shortly before the fetch is caught. |
| The rolling upgrade accepts two wordings of an old worker's refusal (`5f3464a`) | Yes: it now demands the version's number too. The second wording explains that test's one failure. |

### On separate machines, and 195,000 seeds

`reprise audit --cluster` ran at `9dd75dd` for 150 s, on five journal nodes and three workers, with seed 2728672746. Machines lost power five times, once with an empty disk afterwards and once two
together. There was also a partition, a pause, and loss with delay. It compared 100,925 inputs and 1.0M deliveries, with no violation and no reply lost. That mode does not judge timing.

| Commit | Fresh seeds | Violations, all of delivery |
|---|---|---|
| `0d5a092` | 97,333 | Two [ran a window twice](clocks.md). In one, a cell let go of a window without a record. All three pass now. |
| `9dd75dd` | 98,272 | Three had a job's results out of order. One, 9550508, rejected a result from an open window. |

The three had one cause. News that two windows had moved came late, the second took the first's place, and so its results passed those that the first still held. The agent now offers those first.
Our first fix offered only the windows that had been passed, and one of the seeds failed again, since those then passed earlier ones.

After that fix, at `b32ee06`, `nodes` passed with seed 2803761188, and so did 3,602 fresh seeds.

**Seed 9550508 is fixed, and is among the simulator's saved seeds.** After a power cut with jumping clocks, a restarted agent opened two windows that its predecessor had run. That is the hole that [the skip at a start](clocks.md) only narrowed.
