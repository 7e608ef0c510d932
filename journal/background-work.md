# Background work takes the slack

## Problem

In [the soak](soak.md), a returning zone held routes for over 3 s while its replicas caught up. Nothing paced a replica, an index, a catalog's rebuilding or a segment's upload, and replays had only a bound on threads.

## Where the stall comes from

`corvane --scale 0.06` ran on three cores, in three zones, of which one was killed for 15 s. Before its return, each second's p99 was 10 to 40 ms. In the four seconds from then it was 107, 375, 114 and 67.

| Percent of a core, each half second from the return | | | | | | | | |
|---|---|---|---|---|---|---|---|---|
| The journal node that returns | 98 | 68 | 54 | 56 | 32 | 34 | 40 | 26 |
| The worker that returns | 6 | 50 | 62 | 54 | 108 | 94 | 88 | 66 |
| The busiest journal node, which had 75 before | 54 | 44 | 44 | 46 | 52 | 48 | 48 | 58 |

So the sound nodes do less, and not more: the processes compete for cores. The first guess was the index, but that had 0.07 s of the returning node's 1.62. Its log had 0.62, and touching its new memory 0.34.
The worker's part is the larger, and follows the journal node's. The soak's own case, a new replica with half an hour of history, was not traced.

## The rule

`platform/slack` judges the foreground's waits ten times a second. They are late if their mean is twice the usual one and 3 ms more, unless the foreground is nearly idle. What lasts for about 30 s becomes usual.
A share falls to a quarter in each late period, and otherwise grows by half. A shortage of cores, syncs or bandwidth all show as a longer commit, so no cost is guessed.

| Work | Judged by | Least share |
|---|---|---|
| Entries for a replica that is behind or new | Its leader's commits | Twice the lane's pace, and 1 MiB/s. It begins there, and nothing is held back once a commit has waited 250 ms. |
| An index's backlog, the map of cells, the catalog's rebuilding, the reading of packs at a start, a segment's upload, and replays on a node | The node's syncs, commits and requests | A quarter of each goroutine's time. It begins with all. |

The leader paces a replica because only it sees the commits, and because the replica's syncs, grid and index all follow from what it is sent. To hold back acknowledgments would not do, as each lane may have 8 MiB in flight.

## Numbers

**No gain in routes' waits has been shown beyond noise.** All runs passed their checks. Each figure is the worst second's p99 after the return, in ms, with the builds in turn.

| Run | Without | With |
|---|---|---|
| `corvane` on an idle 32-core machine, five replicas, a zone down for 7 s | 38, 37, 30 | 57, 31, 41 |
| The same, from 2 s after the return | 32, 37, 20 | 18, 23, 29 |
| The same: the slowest replay of a job | 68, 31, 35 | 19, 36, 45 |
| Three cores of a busy machine, a zone down for 15 s | 198, 375 | 154 |
| The same, one journal node down for 19 s, its first three seconds | 74, 59, 71 | 39, 73, 79 |

In simulated time, a replica that missed 10 s catches up in 1.0 s beside prompt commits, in 5.0 s beside late ones, and in 1.9 s if the other follower dies after the first second.
That is the cost: while commits are late, a lane goes longer without its spare replica. The rule was kept for long backlogs, which these runs do not have.

## What it replaced, and what it did not

| | Before | After |
|---|---|---|
| Mechanisms | 5: the reading of packs at a start, the scrub, files' bytes, replays' threads, searches' turns | 5: the rule, and the last four |
| Constants | | 2 fewer, and 12 more |
| Lines | | About 15 fewer, and 290 more |

- A worker's copies catch up unpaced, and a node touches its memory at its start.
- Packs are fetched four at a time, whatever the waits.
- The daily scrub keeps its 8 MiB/s, since it has no reason to take all the slack. Files keep the pace that an operator sets, and searches their turns.
- A replay runs on the node that was asked, even if that leads.
- The soak has not been run with the rule.
