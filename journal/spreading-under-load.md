# A lane that outgrows its workers

## Problem

A lane begins on three workers, and takes more when those are half busy. That had only been tried on workers with many cores. On [35 separate machines](four-hundred-machines.md), `corvane` had three lanes on workers of one core.
Each lane needed about 0.8 of a core a copy, and the machine's network took another 0.3. The route p99 was 3 s for the whole run. The same machines with eight lanes, which never had to spread, had 46 ms.

The first guess was that new copies starve the sound ones beside them. A probe that logged each worker's copies every second showed something else. In the worst run, the three first workers kept 14 or 15 copies each for 40 s, all behind, while five others were nearly idle.

- **A move waited for copies that could not catch up.** It ended only when all that stay were current. The other two were behind for want of the cores that the moves would have freed. A shard has one move at a time, so nothing else moved either.
- **A new worker was filled to its ease at once.** It then had nothing left to catch up with, was found slow, and its copies began again elsewhere.

## The rules

1. A copy that is behind retires as soon as its replacement has passed it, unless it is storing a checkpoint, which gets up to 20 s as in any move.
2. A worker takes only as many new copies as it could run at twice their pace, with half a core left for its feed.

## Numbers

A model in `placement/spreading_test.go` has nine workers with 0.6 of a core each, and loads of 0.72 to 0.96. These are the seconds until every shard has two current copies for good.

| Rules | 0.72 | 0.80 | 0.88 | 0.96 |
|---|---|---|---|---|
| Neither | 44 | 21 | 42 | 45 |
| The first | 17 | 14 | 24 | 28 |
| The second | 21 | 18 | 15 | 21 |
| Both | 3.4 | 4.6 | 7.2 | 8.8 |

On 15 virtual machines, one lane ran `corvane --scale 0.4` for 36 s, with nine workers of one core. Each figure is the route p99 of **one run**, in seconds, with [these switches](experiments/spreading-under-load.patch).
The second set had other machines, from which hosts took 2 to 5 cores, and a build in which workers with few shards run ahead. So only large differences mean anything.

| Change | First set | Second set |
|---|---|---|
| None | 30, and it never recovered | 1.8 |
| The first rule | | 1.1 |
| The second | 5.0 | |
| The first, and a lagging copy counts as what it really uses | | 7.2 |
| Both, and that | | 1.8, and then 24 to 47 ms for the last 15 s |
| Those, and a worker is at ease only below a third | | 1.7, and it fell behind again |
| Copies that others have already verified rest beside current ones | 53 | |
| That, and the second rule | 13 | |
| Those, and ease below a third | 4.3 | |
| All of these | | 1.2 |
| A move asks for a new checkpoint | 28 | |

So the two rules rest on the model and on the trace, more than on these runs. The rest showed no gain of their own, and were not kept.

The second rule had three forms. The tables are of the first two, which counted copies that catch up twice against a worker's ease. On workers of four cores, that left a lane on four of them for good after a zone's return. So it was limited to moves that relieve a busy worker.
Then 48 machines showed the same trouble after a death. One spare took all sixteen copies, gained under a quarter on its lane, and was called slow; so were the next two. The model does the same, with three verdicts in 10 s. The present form binds only small workers, whatever the reason for the move.
Two runs before it had nine and four verdicts, and two after it one and none, but on quieter machines.

## Second reading

The first rule at first skipped the wait for an upload, and so could drop a large checkpoint's only copy. It also took the last of a shard's workers for the newest, though a change of keeper turns that list, so an old twin could pass for the replacement.
Both are mended, with a test. All runs on separate machines were made before that, so a spread with large shards may be slower than they show.

## What is left

- **A spread still costs seconds.** In every run the p99 was 0.4 to 2 s for 15 s or more. A new copy runs everything since the last checkpoint, while the old ones are overloaded. Small workers are better served by more lanes.
- A copy's load is what it uses, and not what it needs. A starved copy so looks light, and its shard's load is the least of its copies'.
- The run of 53 s failed two checks. Two jobs that the outage terminated each had one logged delivery with no count and no telemetry. Parts were being slowed, so a process was probably ended in the middle of its handler, which the checks do not allow for. The replay agreed, but the logs that would prove this were not kept.
