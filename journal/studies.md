# Arrays, dependencies and schedules are jobs without parts

A sweep of 500 points was a loop on a laptop, with no handle. Its analysis needed the laptop too. A nightly run was one endless job, which left no record of the nights that it missed.

## The design

All three are one thing in the grid: a **plan**, which is a job that has no parts, and from which the grid starts jobs later. Since a plan is a job, it has an id, a request id, tags, sharing, files,
a place in the catalog, `status` and `cancel`, with no second mechanism for any of them. Cells did not change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who starts members? | The grid, from one input | A gateway that submits them would need failover of its own, and the journal would not show why a job began. |
| When does a job get its id? | At submission, or for a schedule by the clock, whether or not the job then starts | At its start. A fault that put off one end would renumber every later job, and the id decides a job's lane and seed. |
| How do results arrive? | As text at the end of the arguments, with the id of each source | As messages to a cell that waits. Replay, reruns, continuations and evidence already handle arguments, and a dependent must replay after its sources have expired. |
| What if a dependency fails? | The dependent is refused, unless it asks for any end | Waiting for a retry would leave jobs that wait for ever. |
| What is a retry? | A new array, which keeps the successes | Opening the old one again would change a final state. |
| When does a fault reach dependents? | As soon as it reaches the job that they wait for | At that job's end. Without the fault the end may come sooner, so the dependent would differ before it was in the scope. |
| Where are cron and zones read? | In the gateway, which journals bit sets and 50 years of offsets | In the grid, where a new parser or new zone data would change a replay. A list of instants would be 26 million long for `* * * * *`. |

The parser is `netresearch/go-cron`, the maintained fork of `robfig/cron`. The grid's own search for the next time is tested against that library's.

The specification has [the rules in force](../docs/specification.md#plans).

## Measurements

All are from a local cluster of nine nodes on three cores, of a machine that was busy with other work. Members returned at once.

| | Three runs |
|---|---|
| Accepting 10,000 items, from Python | 38, 18 and 35 ms |
| Running them | 10.1 s each, which is the pace of rule 3 |
| Another researcher's round trip from Python, p99, before and meanwhile | 6.1 and 9.7 ms; 6.7 and 10.5 ms; 4.6 and 7.4 ms. The longest was 26 ms. An earlier three, before the chain clocked starts, had up to 14.2 ms, and 54 ms at most. |

In one run each, 100,000 items were accepted in 0.13 s, and the 10,000 made a DataFrame in 1.6 s. The evidence of a job that waited for them had 17 MB, and took 3.1 s to export and 2.8 s to verify.

## What failed

- **The leader's word alone did not hold an array back.** Workers report crowding only from copies that keep up. With `at_once` at 4,000, all of 4,000 endless loops started within 6 s, the hash chain stopped, and a cancellation had not ended after two minutes.
  With the chain as a clock (rule 4), the same array stopped at 128 members, the chain was 2.7 s behind at first and then 0.2 s, and cancelling took 0.15 s.
- **An array without room had its members refused** when none was running, which would have used up 10,000 items in ten seconds. It waits now.
- **A dependent could inherit a fault that the grid had forgotten,** so the fault's own list lacked it. Random control lanes found that. The catalog now adds such heirs.
- **Jobs were assumed to start in order of id,** by a save that is under way, and by the start that brings a program to a shard. Both now allow a lower id later.
- **A job that got its parts during a save made the grid panic,** as the save looked for their earlier state. The simulator found that at seed 10444.

## Limits

- A dependent gets results, and not saved files.
- A change to an array's sharing, tags or hold reaches its members in batches, before the call returns. If the call fails, make it again.
- A job lists its last 256 faults, so a dependent that is submitted later inherits only those.
- A waiting job that was cancelled still counts toward its array's 64.
- Members' ids are fixed, so they cannot be steered away from a busy or silent lane.
- A schedule starts single jobs, and cannot be edited or paused.
- A script gets an item's `True` as `--name`, its `False` as `--no-name`, and nothing for `None`.
- A cron expression may have a sixth field for the seconds, which comes first.

## Second reading

These held, in one run each on nine real nodes that shared two cores:

- An array of 10,000, with 5,000 failing tries and eight dependents, went through three kills of the leader and a worker, and one of every node. Each try ran once, the results were in order, and the grid replayed.
  A schedule beside it accounted for each of its 25 seconds.
- A restore in the middle of an array ended it and its dependent, and a retry completed it. The schedule listed the lost times, and went on.
- Waiting scripts, arrays and schedules kept their files and programs across moves of the horizon.

| What broke | Now |
|---|---|
| Unsharing an array left its members readable. | A change goes to all members, and to the arrays before a retry. For 12,500 members that took 1.1 to 2.5 s. |
| [A figure on hold lost its shots](bugs/a-held-figure-lost-its-shots.md), and `verify` passed. | The hold goes on to earlier jobs. Moving the horizon past 12,502 held jobs took 28 s, and exporting 7,500 of them afterwards 22 s. |
| A job that inherited a fault while it waited never added its share or services to the exposure. | It does so at its start. |
| `--each a=1,2 --each a=3` ran `a=3` twice, and `a=0.1..0.3` ran once with a text. | Both are refused. |
| An array could not be retried if its items, given results and own results passed 8 MiB. | The retry keeps only the results' sources. |
| The web page knew nothing of plans, and an array's evidence had a hash of zeros. | The page shows members, dependencies and misses. The hash covers those of the replayed jobs. |

The changed tests are as strict. Containment test 1 now counts late heirs as in scope, and each of those is logged. Test 2 has paths only from a job to its dependents, and between a plan and its own members.
The simulator had skipped its check of steered ids in runs with studies; it now follows the ids that plans take.
