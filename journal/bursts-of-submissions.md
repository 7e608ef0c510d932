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

## Result

The target is missed. These are submit p99s in ms, in alternating runs on 32 cores that other work overloaded. The later build has other changes too.

| Workload | Load average | Before | After |
|---|---|---|---|
| `tiny-jobs`, 12 s | 78 to 108 | 1,342; 1,827; 570 | 618; 467; 521 |
| `shocks`, 12 s | 100 | 29 | 34 |
| The light ×10, 25 s, not alternated | 50 to 57 | 2,462 | 1,383 |
| The light ×10, 12 s | 143 to 204 | 7,140; 6,274 | 8,046; 2,537 |

The last row mostly measures the other work. Journal nodes used 4.6 to 5.5 cores in `tiny-jobs`, down from 5.5 to 5.9.

## What is left

- **The grid's one thread.** In the 1.8 s after the outage at ×10 it was busy for 1.5 s, and up to 370 ms behind. Admission was 7% of its time
  in the profile; bookings, and the windows of jobs that end, were about half. No admission rule can mend that. The calendars must be split by provider.
- **Checkpoints** stop that thread to save 20 MB, which takes 90 to 140 ms of CPU time. The longest turns on separate machines, 300 to 580 ms,
  came in the 5 s that held both the checkpoint and the outage. We did not tell the two apart there.
- **The benchmark** replaces 1,024 jobs at a time from one process, and counts the wait for a turn. So 3,000 jobs take three round trips, and those at ×10 about seven.
- **The look-up** is still one call between nodes for each named request. Ids that the clients make up skip it.
