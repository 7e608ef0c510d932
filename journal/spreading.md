# Spreading load over lanes

## The problem

Lanes took turns at new jobs, whatever their load, and each had an equal number of workers. Eight streams among a few idle jobs put four on one lane and none on another.
A new lane got only its turn of new jobs. And the benchmark chose its number of lanes from the workload file, which no user has.

A lane has two limits: its leader's link, at about 20 MB/s of inputs, and its workers. More lanes are no free cure, as each adds packets.

## Options

| Option | Verdict |
|---|---|
| Move a cell to another lane at a marker | The only full cure. Not built; see below. |
| Many more lanes than leaders, moved whole, as Kafka and Netherite do | Exactly-once delivery, retries and history hold by themselves. But every cluster would pay the packets, and a call to a service would nearly always cross lanes. Not the default; leads move for those who choose it. |
| Fill one lane before using the next, to save packets | Thousands of jobs are submitted before any load shows, and could never be taken out again. |
| A field that names a job's lane | Clients, agents of the first release, links, windows and evidence all work the lane out from the job's number. |
| **Skip job numbers** | Chosen for new jobs. No reader and no other format changes. |
| **Lend workers, and move leads** | Chosen for running jobs. Both use moves that were already safe. |

The lane is part of a cell's id, and more rests on that than routing. Crossings are numbered by destination lane, and an agent's results by lane, so what is on its way
can be neither refused nor redirected without a gap. A client's retries are recognised by the old lane's ledger. Indexes, digests, checkpoints and the archive
find a cell by its lane. Forwarding from the old lane keeps all that, but leaves the bytes where they were. So a move needs every sender to drain first, old agents included, and every reader to
follow a cell across lanes. If it is ever needed, the cleaner way is to keep ids and streams as they are, with many small lanes, and let one Raft log carry several of them.

## What had to be settled

- **Load is an input.** The grid knows which jobs live in each lane, but a choice made from that would let a fault change outsiders.
- **A lane gives up a number of turns**, and is not closed. With one stream on one of two lanes, closing it would send all of the next 10,000 jobs to the other. The first
  number that we tried, as many mean cells as the lane is ahead, was used up by idle jobs: eight streams fell 3, 1, 2, 2. Twice that can at worst turn an imbalance round.
- **An idle cell counts**, as a 5,000th of a full lane, since it may wake. That also fills a new lane.
- **A stalled lane looks light.** So loads fall slowly, and nothing is decided while any lane is silent. An average that rose fast and fell slowly took bursts of 12 MB/s for 18, so the average is now even, and only its peak is held.
- **Workers are lent, not taken.** Squeezing an idle lane onto three workers could leave its state no room. A fourth worker that has other work can make things worse, so a loan must lighten the busiest by a fifth.
  A new leader keeps the loans that it finds, or each election would move shards twice.

## Measured

`go test ./internal/lab/bench/neighbours -run - -bench Skew -binary FILE -for 22s` checks every reply and replays each heavy job. It ran on one busy machine, old and new in turn. There is no link on
loopback, so it shows where the load goes, and not what that gains. No run was made on separate machines.

| | Before | After |
|---|---|---|
| Eight equal streams arrive among idle jobs: streams in each of four lanes, four seeds | 0 5 2 1; 2 4 1 1; 3 0 0 5; 1 3 4 0 | 2 2 2 2 each time |
| Running jobs in two lanes with one leader get 12 and 8 MB/s: MB/s by leader, two runs | 20, 0, 0 | 12, 8, 0 after about 12 s |

Lending was seen on a real cluster only in its log, where a lane whose three workers needed 1.9 cores each was lent five. That run was cut off before its report, and the others had too few cores for a loan.
The simulator shows the workers arriving. On a starved machine, four of five runs kept their lead where it was. In the one that was traced, the topology had changed, and the chosen replica did not take over.

`TestSteeringLightensTheHeaviestLane` is a model of eight lanes and jobs whose loads have a heavy tail. It gives the heaviest lane's load, in even shares:

| Jobs a second, and their mean life | Turns | Steering | If jobs could move, at best |
|---|---|---|---|
| 1, 60 s | 2.14 | 1.72 | 1.19 |
| 1, 600 s | 1.76 | 1.43 | 1.11 |
| 20, 60 s | 1.74 | 1.49 | 1.08 |
| 1, 60 s, idle for the first half | 2.46 | 2.46 | 1.58 |
| 1, 600 s, idle for the first half | 2.14 | 2.04 | 1.39 |

So steering gets about half of what moving jobs could, and next to nothing if jobs turn heavy long after they start. Those are helped only by workers and leads, and
a lead moves only where a node has several, which the default number of lanes avoids.

One simulator seed in nine has four lanes, some of which report a heavy load. Its planted bug is steering that is not in the journal. In 500 such seeds, lanes were passed over 1,439 times, and
at least 138 moved a lead. One seed lost replies between a restarted relay and an agent, with no move involved.

## How many lanes

On separate machines, one for every three journal nodes is what the runs of [scale](scale.md) used. On one machine, with three journal nodes and 32 cores, and other work
that gave a load average of 50 to 150, one run of 8 s each:

| Workload | 1 lane | 2 | 3 |
|---|---|---|---|
| `corvane`: p99 in ms, and cores | 29, 9.3 | 129, 9.4 | |
| The same, in a later pair | 46, 9.6 | | 110, 9.9 |
| `corvane --scale 4`, which does not fit: messages/s | 755,000 | 855,000 | 1,068,000 |
| `stream --scale 4`: messages/s | 1,190,000 | 697,000 | |

These runs were starved by different amounts, and settle little. In [quieter ones](lanes-and-epochs.md), more lanes cost 1 to 3 cores and no time, but suffered more whenever the machine was contended.
On an idle machine of the same kind, `corvane --duration 10` ran three times with each, in turn, at `ae9adb8`. Seeds were 93201 to 93203, and every check passed.

| Figure | 1 lane | 3 |
|---|---|---|
| Route p99, worst class, ms | 18.2, 18.2, 18.4 | 24.8, 17.9, 19.0 |
| Route p99, worst of the other four classes, ms | 13, 11, 11 | 10, 8, 9 |
| System cores | 10.9, 10.3, 10.1 | 14.5, 14.4, 14.3 |
| Of which journal nodes | 5.5, 5.1, 4.9 | 7.9, 8.1, 7.9 |
| Stolen, s | 2, 1, 1 | 12, 2, 4 |

At `--scale 4 --duration 6`, one unchecked run each with priority on a busy machine, three lanes had a p99 of 0.5 s and two of 3.5 s. One lane had not finished after 35 s.

We chose a lane for every ten cores, since too few lanes cannot be mended for running jobs, and cost seconds. **A light load on a large machine pays four cores for that**, and waits no longer.
[One feed for each worker](one-feed.md) has since made that a lane for every 24 cores, and separate machines now [add lanes by load](lanes-by-load.md).

## The rules in force

Each lane's leader places three copies of its 16 shards on three workers. It takes more, up to 48, when one uses half of its cores or a quarter of its memory. If all are that full, it moves a copy once they have been uneven for 5 s.
Placement changes no result, so it is not journaled. A cluster has up to 1,023 data lanes.

A cell keeps its lane for life, so the control lane's leader evens out the load around it. It measures each lane's bytes, cores and number of cells.

| If | Then |
|---|---|
| A lane is a tenth of a full one ahead of the lightest | New jobs pass it over, by a journaled [input](../docs/specification.md#steering). |
| A lane's workers have been much busier than others for 10 s | It is lent some of those, and its shards spread to them. |

Leads are spread by [each lane's own leader](who-leads.md).
