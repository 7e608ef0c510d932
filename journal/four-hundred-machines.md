# The road to 400 machines

## Questions that one machine cannot answer

On one machine, a leader's death disturbs one second. On 400 it [disturbed seven](separate-machines.md#400-nodes), and those logs were lost. A [rehearsal](rehearsal.md) shares its cores among all nodes, so it cannot show a node that is short of its own.

| Question | The smallest cluster that answers it |
|---|---|
| At the load of `corvane`, how much of the route's p99 is [the floor](floor.md) of real links, calm and in the 5 s after a death? Where does the rest go, and what makes the seven slow seconds? | The generator, 10 journal nodes of 4 cores and 24 workers of one. That is the working part of the large cluster. |
| Do the idle rest of 400 machines, and the lanes that they bring, make that worse? | 400, but only once the small cluster meets the target |

The first runs raised a third. A lane that outgrew three workers of one core collapsed while it spread to more. No rehearsal shows that, since each of its workers sees all the cores.

| Question | The smallest cluster that answers it |
|---|---|
| Which rule lets a lane spread under load without a collapse? | One lane at a third of the load: the generator, five journal nodes and nine workers of one core |

The small cluster missed the target, so these runs stayed small. [The runs on 400](where-the-time-goes.md) came later.

## Runs

Every run was `corvane` at its full load, with five replicas, and passed all six checks. The machines were virtual: journal nodes of four cores, and workers of one. Their traffic passes through tunnels, which took two thirds of a journal machine's busy time, and an idle round trip took 2 ms.
A worker and then a data lane's leader were killed with `scripts/bench-kill`, each for 4 s. From the third row on, a worker of another lane also sent everything 200 ms late. The floor is that of a call across lanes, beside the load. Times are in ms.

| Machines; lanes | Build | Route p99 | Floor p99 | Ratio | Worst second | Cores stolen by hosts |
|---|---|---|---|---|---|---|
| Rehearsal of 20 on one, at half the load; 3 | `6381007e` | 54, 91, 130 | 47, 75, 112 | 1.2 | 97, 152, 213 | 0.1, 1.7, 3.3 |
| 35; 3 | The same | 4,009 | 27 | | 4,503 | 1.3 |
| 35; 8 | The same | 46 | 23 | 2.0 | 168 | 0.7 |
| 48; 8 | `2bfd1601` | 185, 140 | 118, 98 | 1.6, 1.4 | 268, 649 | 14, 9 |
| 48; 8 | `c163635b` | 124, 146 | 76, 77 | 1.6, 1.9 | 407, 472 | 10, 11 |
| 55; 8 | With [fewer new copies on a small worker](spreading-under-load.md) | 55, 123 | 34, 72 | 1.6, 1.7 | 99, 237 | 4, 6 |

The rehearsal and the runs on 35 had no late worker. In the second run at `2bfd1601`, the script killed the next leader too, which it can no longer do.

The aim is 50 ms, or 1.5 times the floor where that is over 33. **Only the run without a late worker was within 50.**

## What they showed

- **The seven slow seconds are gone.** On 35 machines, a leader's death cost one second, at 66 ms. In the last two runs it cost none that stands out. They were never traced, so which change ended them is not known. The rule for leads now weighs a node's cores, which fits the earlier guess.
- **The hosts set the p99.** With Reprise stopped, the floor's p99 was 30 to 85 ms on most of these machines. Nothing hides a pause of the generator or of a leader. A leader with stolen cores hands over, several times in each run.
- **The median is 1.4 to 1.6 times the floor's:** 22 against 14 on the better machines. The beat takes up to 1.7 ms at each of three commits, and the rest is work.
- **Three lanes on small workers collapsed,** which has [its own page](spreading-under-load.md). A cluster now [begins with a lane for every three workers](lanes-by-load.md), up to eight.
- **After a worker's death, replacements were called slow one after another.** That made the worst seconds of the runs on 48.
- The late worker lost its copies about 9 s after it became late, in the one run in which that was looked up. [In simulated time](late-copies.md) it takes 2.

## Fewer packets did not shorten the waits

On one set of 48 machines, `00ee13eb` and `c163635b` ran in turn for 20 s, with eight lanes and no faults.

| | `00ee13eb` | `c163635b` |
|---|---|---|
| Packets a second, thousands | 97, 103, 103 | 77, 81, 82 |
| Cores | 17.8, 17.7, 18.0 | 17.4, 17.7, 17.4 |
| Route p99; the floor's | 80, 98, 58; 43, 89, 44 | 93, 73, 72; 67, 48, 51 |
| Route median; the floor's | 28, 28, 27; 18, 20, 18 | 35, 25, 29; 24, 17, 19 |

## What is left to try

A shorter beat where packets are cheap would take up to 3 ms from the median. The gap at the p99 is untraced, since stages are not kept by the second. Ten times the load was not run.
