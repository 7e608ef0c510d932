# As many lanes as the load needs

## Problem

Separate machines had a lane for every three journal nodes, or 48 workers, for ever. That was wrong both ways:

- 24 journal nodes and four large workers got eight lanes for a load that two carry, and so 1.6 times the cores, with most calls across lanes.
- Ten journal nodes and 24 workers of one core got three. On such machines `corvane` then had a p99 of 3 s, as each lane spread under load. With eight lanes it had 46 ms.

## Options

| Option | Verdict |
|---|---|
| Found many lanes, and steer new jobs to the first few | Job numbers would skip in every cluster, and the idle lanes would still cost something. |
| Begin with two, and add by load | Built first. A job keeps its lane, and thousands come before any load shows. So the first, which are the shared services, would all lie in two lanes, and small workers would have to spread. |
| Grow by the workers' cores as they enlist | `cluster wait` could return before the growth, and it tells little more than their number does. |
| **Begin by the workers, and add by load** | Chosen |

## The rule

A cluster begins with a lane for every three workers, but at most eight and one for each journal machine. From six such machines it has at least two. One machine keeps a lane for every 24 cores, and never grows.

The control lane's leader then adds up what all lanes carry, and wants a lane for every 12 MB/s, 6 cores, 2,000 cells or 32 workers in use. Cells count at two fifths of a full lane, since they come before their load.
The [tender](repair.md) adds those lanes, and [steering](spreading.md) fills them. It stops at one for every three journal machines or 48 workers, and waits for `cluster finalize`, since no lane can be removed. It also [waits for a zone that is away](bugs/a-lane-was-added-without-its-third-zone.md).

Lanes share the workers evenly, so a new one can take workers from jobs that cannot move. None is added if that would leave a wide lane fewer than it uses.

This replaces the lane that `add-journal` added for every third machine. The warning that workers can get no work now comes only when some lane uses most of its 48.

| Journal machines, workers | Before | At first | With `corvane` ×10, by arithmetic |
|---|---|---|---|
| 24, 4 | 8 | 2 | 8 |
| 10, 24 | 3 | 8 | 8 |
| 43, 21 | 14 | 7 | 14 |
| 24, 376 | 8 | 8 | 8 |

## Seen

In a rehearsal of 12 journal machines with `other/tiny-jobs --scale 0.25`, the cluster went from two lanes to three and four, a second apart, while the first jobs were submitted. All six checks passed.
Growth has not been tried on separate machines. A few jobs with many bytes, on few workers, now begin on two lanes where they had eight: `--lanes` is for those.
