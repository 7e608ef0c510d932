# Bursts of submissions

## Problem

An outage at ten times Corvane's load ends thousands of jobs, and their owners submit replacements at once. The p99 of a submission
should stay under 100 ms. On separate machines it was 0.4 to 0.9 s in the first release, and had grown to 1.3 to 2.9 s.
We blamed the limit of 256 requests an epoch, and the calendar's new rules. The limit was the least of it.

To see it on one machine, we kept the jobs, windows and outage of `corvane.json --scale 10` and cut its messages to 15,000 a second. We then
timed each submission at the client, at the gateway and in the grid, and profiled the three journal nodes for the 5 s around the outage.

| Found | Change |
|---|---|
| A request id of the caller's choosing is [looked up in the catalog](late-retries.md). That scanned every unsaved job, and every node asked the control lane's leader. | The unsaved jobs have an index, and nodes start at different replicas. The look-ups' CPU time fell from 4.6 to 1.1 s. |
| An outage's fault changes in every epoch, so each save of the catalog read its whole scope from the disk again, and look-ups waited for the lock. | Only the jobs that are new to the scope are indexed, and the lock is free meanwhile. Saves fell from 4.6 to 0.8 s. |
| A researcher could have 128 control requests open, so a group of 1,000 took eight round trips. | 1,024. Bystanders are protected in the lane instead, where all but 16 of a caller's requests let others pass. |
| After 50 ms without its job being pushed, a gateway stopped listening and asked the grid, which was behind already. Finish and cancel always asked. | The push still counts, and 64 such questions are open at most. |
| Of 1,100 calls that a client began, 100 to 250 reached a gateway in the same 200 ms. It sent the waiting ones to a second node too, and up to half of what gateways handled was abandoned. | The Go client spreads a burst over eight connections, and does not repeat a call while its node answers others, but for one in 16. |
| 256 requests an epoch | 1,024, once the grid has executed the last such epoch. |

Raising both limits to 1,024 and changing nothing else gained nothing (1.4 s against 1.2 s, one run each): the calls were still waiting in the client.
A fixed 1,024 would also let a flood put every marker ever further behind, which is why the grid's progress sets the pace.

## Result of the first round

The target was missed. These are submit p99s in ms, in alternating runs on 32 cores that other work overloaded. The later build has other changes too.

| Workload | Load average | Before | After |
|---|---|---|---|
| `tiny-jobs`, 12 s | 78 to 108 | 1,342; 1,827; 570 | 618; 467; 521 |
| `shocks`, 12 s | 100 | 29 | 34 |
| The light ×10, 25 s, not alternated | 50 to 57 | 2,462 | 1,383 |
| The light ×10, 12 s | 143 to 204 | 7,140; 6,274 | 8,046; 2,537 |

The last row mostly measures the other work. Journal nodes used 4.6 to 5.5 cores in `tiny-jobs`, down from 5.5 to 5.9.

## A second round

We timed each submission at seven points, under the jobs, devices and outage of `corvane.json --scale 20` with few messages. That outage ends 13,000 jobs at once.
Each row is one run on 32 cores that other work kept at a load average of 30 to 110, so only large differences mean anything.

| Build | p99, ms | What it showed |
|---|---|---|
| Before | 4,940 | The grid was 1.2 s behind. The generator's 1,024 open calls turned that into several round trips. |
| A [cheaper grid](grid.md#twenty-and-thirty-three-times); calls and look-ups in batches; 8,192 open | 1,430 | The ends of the old jobs reach the grid before the submissions, and are most of its work. It was 750 ms behind. |
| The lane admits at the grid's pace, requests first | 13,170 | A collapse, on a starved machine. Gateways repeated the offers that the lane held, and it admitted each repeat. Clients sent their waiting calls to the other nodes too. |
| The lane drops repeats of held offers; a waiting batch says that its node is well | 2,360 | Still starved. A host that was 30 epochs behind counted as lost, which let all crossings in at once. |
| The bounds stay while a host is lost; the nodes run at a higher priority | 800 | One offer held 7,000 ends. Each epoch's least share admitted a whole offer, so crossings passed requests. |
| Offers of crossings are admitted in pieces; 32,768 open | 660 | |

| Choice | Why |
|---|---|
| The lane holds work back, and the grid's rules stay | When an input arrives is journaled anyway. A rule that paced the ends of jobs would let a fault delay outsiders in replay too. |
| Requests go before crossings | Somebody waits for each, whereas cells book ahead. A worker with only a few crossings passes the others' bursts. Bookings from a worker in the burst wait for it, as they did behind the late grid. |
| A call of `ChangeJobs` may bring its own token | One process may act for many researchers, as a portal or the benchmark does. |
| The Go client batches below its retries | Each call still fails over alone. If a batch fails, as at a node of the first release, its calls go singly. |
| A Bloom filter for each of the catalog's files, in memory only | A new request id cost a block of every file. Files from before a restart, and those past 4 million tables, have none. |

## Result of the second round

The target is still missed. These are p99s in ms of all submissions, in alternating runs with a fresh seed and without the checks, at a load average of 50 to 100:

| Workload | Before | After |
|---|---|---|
| The light ×10, 9 s: 6,400 jobs end at once, and 2,000 several times | 1,540; 1,344; 3,013 | 332; 379; 864 |
| `tiny-jobs`, 8 s: 3,000 end at once | 328; 643 | 164; 279 |

The grid hosts of those ×10 runs were at most 410 to 830 ms behind before, and 90 to 250 after (one, 570).
Part of the gain is the generator's, which had 1,024 replacements open and now has 32,768. Outside a burst the median is 15 to 20 ms.

What is left is spread along the path. At ×10, the wait for the grid is about 100 ms. As much again is in the generator, one process that
also runs the devices, and whose collector stops calls for 100 to 200 ms. The gateway that it prefers adds most of the rest.
