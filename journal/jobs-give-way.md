# Should a burst of jobs give way to routes?

No. We built that, and took it out: routes gained nothing clear, and submissions waited longer. [The patch](experiments/line-of-submissions.patch) has it, with its tests.

## Problem

When most of `rush-hour`'s jobs are replaced within a second, the cores are full, and each hop of a route waits for one.
[Admission](one-admission-rule.md) does not prevent that. It lets the grid and the workers fall 25 ms behind, finishes have 50, and a gateway has done its part of the work before it is asked.

We first held the generator itself to 2,500 starts and 2,500 finishes a second, at half scale. The replacements' seconds then had p99s of 23 to 65 ms, where they had had 122 and 160. Submissions waited 1.6 s in place of 0.3.
So there is a trade, and no way to have both [without more cores](where-short-jobs-wait.md).

## What we built

| Who | Does |
|---|---|
| A data lane's leader | Judges its commits every 20 ms, by [the rule for background work](background-work.md#the-rule): they are late at twice the usual time and 5 ms more. |
| The control lane's leader | Says so in its answers, if most lanes are late and requests come 1.3 times as fast as they have for three seconds. |
| A gateway | Lets submissions and finishes in through a `slack.Line`, before it works on them. Researchers take turns. Cancellations pass. |

The first 1,024 calls of a burst do not wait. The rate begins at 6,000 a second, and in each 20 ms it falls by a quarter if routes are late. Otherwise it rises by a fifth, or after a fall by 7%.
It is never under 2,000, nor too low to let in all who wait within 2 s. So a lasting overload reaches the lane's windows as before. Nothing is journaled, and a node of the last release ignores the two new fields and says that nothing is late.

## The runs that decided

We settled the rule first: the line stays only if it clearly lowers the worst class's route p99, and fails no check. `5b46c24b` then ran in turn with the same build without the line, with five replicas on a quiet machine of 32 cores.
Times are in ms. All eleven runs passed the six checks, and a twelfth was left out for lack of time.

| | With the line | Without |
|---|---|---|
| `rush-hour --node-faults`: route p99 | 109, 102, 76 | 132, 75, 155 |
| Cores that the host took | 1.1, 0.1, 0.1 | 1.0, 0.2, 1.5 |
| Median route | 17.4, 10.1, 9.6 | 13.1, 9.1, 15.1 |
| The longest route | 614, 264, 209 | 384, 190, 426 |
| Submissions' p99 | 2,274, 1,863, 1,721 | 1,687, 1,179, 2,185 |
| `term-start`, without faults: route p99 | 8.2, 8.6, 8.3 | 8.7, 8.1 |
| Submissions' p99 | 22, 23, 28 | 23, 22 |
| Results lost to idle time, % | 4.7, 4.5, 4.3 | 4.9, 4.6 |

The median p99 is lower with the line, but the ranges overlap, and the host took more from the runs without it. Where it took almost nothing, the line had 102 and 76 against 75, and submissions waited half as long again.
Where it took one core, the line had 109 against 132. So it may help when cores are short, but one pair does not show that.

## Earlier runs

Each figure is one run with node faults and five replicas, on a quiet machine of 32 cores, with a probe built in. It is the worst class's route p99, and then the submissions', in ms. Only the bold one went on to the checks, and it passed.

| | No line | All enter within 1 to 1.5 s | Within 2 s | Within 3 s | Within 5 s |
|---|---|---|---|---|---|
| `rush-hour`, while the generator still took 5.3 cores | 213; 2,274 | 260; 1,439 | 121; 2,319 | | 78; 6,029 |
| `changeover`, likewise | 130; 1,355, with 1.7 cores stolen | | 78; 2,390 | | |
| `rush-hour`, once it took 4.3, and with the other changes of that hour | 74; 1,016 | 68; 1,687 | **53; 1,512** | 85; 2,462 | |
| `term-start`, likewise | 10; 46 | 10; 57 | | 10; 62 | |
| `start-storm --scale 1.25`, likewise | | | 12; 28 | 10; 25 | |

00ee13eb had 224; 2,121 for `rush-hour`, 15; 62 and 17; 53 for `term-start`, and 155; 123 for `start-storm`. The first two rows had an earlier form of the line, with a margin of 3 ms and no regard for steady rates, and two of their runs had other rates too.

We kept the line at first for the top two rows, which stand for heavier loads. But they are single runs, and one build's runs differ by as much.

**Submissions could be slower than in 00ee13eb.** Another load of the same kind had 1,453 and 1,264 ms in a later build, where that release had 211 and 1,179. Its routes had 62 and 44, against 84 and 137. That build has other changes too.

**We wrongly blamed it for idle devices.** `term-start` had idled 4.5 to 5.0% of results in four runs with the line, and 4.2 to 4.7% in four without. The runs that decided have it the other way round. Check 5 allows 5% without node faults, so that load is near the limit either way.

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
