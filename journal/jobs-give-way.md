# A burst of jobs gives way to routes

## Problem

When most of `rush-hour`'s jobs are replaced within a second, the cores are full, and each hop of a route waits for one.
[Admission](one-admission-rule.md) does not prevent that. It lets the grid and the workers fall 25 ms behind, finishes have 50, and a gateway has done its part of the work before it is asked.

We first held the generator itself to 2,500 starts and 2,500 finishes a second, at half scale. The replacements' seconds then had p99s of 23 to 65 ms, where they had had 122 and 160. Submissions waited 1.6 s in place of 0.3.
So there is a trade, and no way to have both [without more cores](where-short-jobs-wait.md).

## The rule

| Who | Does |
|---|---|
| A data lane's leader | Judges its commits every 20 ms, by [the rule for background work](background-work.md#the-rule): they are late at twice the usual time and 5 ms more. |
| The control lane's leader | Says so in its answers, if most lanes are late and requests come 1.3 times as fast as they have for three seconds. |
| A gateway | Lets submissions and finishes in through a `slack.Line`, before it works on them. Researchers take turns. Cancellations pass. |

The first 1,024 calls of a burst do not wait. The rate begins at 6,000 a second, and in each 20 ms it falls by a quarter if routes are late. Otherwise it rises by a fifth, or after a fall by 7%.
It is never under 2,000, nor too low to let in all who wait within 2 s. So a lasting overload reaches the lane's windows as before. Nothing is journaled, and a node of the last release ignores the two new fields and says that nothing is late.

## Measured

Each figure is one run with node faults and five replicas, on a quiet machine of 32 cores, with a probe built in. It is the worst class's route p99, and then the submissions', in ms. Only the bold one went on to the checks, and it passed.

| | No line | All enter within 1 to 1.5 s | Within 2 s | Within 3 s | Within 5 s |
|---|---|---|---|---|---|
| `rush-hour`, while the generator still took 5.3 cores | 213; 2,274 | 260; 1,439 | 121; 2,319 | | 78; 6,029 |
| `changeover`, likewise | 130; 1,355, with 1.7 cores stolen | | 78; 2,390 | | |
| `rush-hour`, once it took 4.3, and with the other changes of that hour | 74; 1,016 | 68; 1,687 | **53; 1,512** | 85; 2,462 | |
| `term-start`, likewise | 10; 46 | 10; 57 | | 10; 62 | |
| `start-storm --scale 1.25`, likewise | | | 12; 28 | 10; 25 | |

00ee13eb had 224; 2,121 for `rush-hour`, 15; 62 and 17; 53 for `term-start`, and 155; 123 for `start-storm`. The first two rows had an earlier form of the line, with a margin of 3 ms and no regard for steady rates, and two of their runs had other rates too.

**The gain is clear only where cores are very short.** In the third row it is within what single runs differ by, and submissions wait half as long again. The line was kept for heavier loads and hosts that take cores away, which the first two rows stand for. It was not run on such a host.

**Submissions can be slower than in 00ee13eb.** Another load of the same kind had 1,453 and 1,264 ms in a later build, where that release had 211 and 1,179. Its routes had 62 and 44, against 84 and 137. That build has other changes too.

**It probably idles devices a little more.** `term-start` idled 4.5 to 5.0% of results in four runs with the line, and 4.2 to 4.7% in four without. Check 5 allows 5% in a run without node faults. Two of the four with a line were such runs, on a crowded machine, and had 4.5 and 4.9%. `rush-hour` idles 3.9% either way. The cause was not traced.

## What went wrong

- **The gateway's own scheduler was a poor sign.** We first went by the mean of Go's `/sched/latencies`, which needs no messages. It was 0.1 to 0.9 ms at gateways while the workers' was 1 to 3.6, and the p99 fell only from 73 to 53 and 47 ms.
- **The first form paced steady loads.** Each moment of late commits then leaves a queue. We had each gateway spare its own steady rate, but in `start-storm --scale 0.8` submissions' p99 was still 116 and 559 ms, and 28 without a line. By our reading, a client whose calls wait moves to another node, which has no history. The control lane sees all requests, and with its count the p99 was 40.

## Not built

| Option | Why not |
|---|---|
| Shorter goals in the lane's windows | [They were tried](one-admission-rule.md#other-goals). Work that waits there has cost its gateway already, and is soon refused and repeated. |
| A fixed limit on commits' time | Distant replicas and slow disks would always be late. |
| Submissions before finishes | It would shorten the wait that the benchmark times, and lengthen the other. Jobs would also pile up. |
| Lower priority for the grid's thread | Each node has a session of its own, so Linux shares cores by node. And a collection waits for every thread. |
