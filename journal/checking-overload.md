# Checking overload

**Problem.** No seed of the simulator met [the admission rule](one-admission-rule.md). Its loads are small, and computing takes no simulated time, so no window ever filled. The audit's only floods were a few large requests.

## In the simulator

From seed 200,000, one in 17 has floods, unless its cluster changes, stays damaged or is short of memory. Other seeds keep their runs.
Each of a hog's requests is given a cost of 15 ms, and one comes every 5 ms for 3 s. It is a start of 12 parts, or a message of 64 KiB. A quarter are also sent through all three gateways at once, and a quarter bring the repeat of any earlier request. A quiet owner starts a job and sends a message every 100 ms.

The flood comes twice. Amid faults, any wait has an excuse, so only safety can be demanded. The second comes once the cluster has settled, and has bounds on time.

| Demand | When | The planted bug that it catches |
|---|---|---|
| A request of which every copy was refused is not in the journal | Always | Some saved starts are answered as refused |
| A repeat of an accepted message is not refused | Always | Such repeats are answered as refused |
| If a repeat of an accepted start is refused, the grid has its job, as a gateway asks | Always | The grid knows no request ids |
| The quiet owner is answered within 250 ms | Calm | All owners share one line |
| The hog is answered within 2.5 s | Calm | Refusals are never sent |
| Accepted work is run within 2.5 s | Calm | The workers' lag is ignored |
| Half of the 200 possible requests are finished during the flood | Calm | Ends wait until the flood is over |

The checks of saving, delivery and replay cover the flood's work like any other. Sound runs finish 157 to 199 requests, and take 2 to 8 s of one core.

| Option | Verdict |
|---|---|
| Enough requests to fill the windows, without costs | Not built. Work that takes no time makes the windows grow without end. |
| Keep the grid's actor busy for each start | Chosen. The leader learns of it as it would live. |
| The same for the worker's actor that takes a lane's feed | It also passes on the copies' reports, so those stopped for half a second at a time, and 7 s of work was admitted. Live, that actor is never busy for long. |
| A queue of unrun messages, at whose head every copy says it is | Chosen. It tests the leader's use of the lag, and not the workers' measure of it. |
| Call a request refused if its gateway heard so | Wrong: a dead leader may have saved it, or a delayed copy be admitted. Copies are counted at each life of each node instead. |

Gateways are stand-ins without a door, so their rulings and rates are left to the audit.

## What it found

| Find | Outcome |
|---|---|
| A window at its least was taken to finish within its goal. It took 16 times as long, so each of the hog's messages waited 2 s for its refusal. | Fixed: the last batch's time counts. |
| When the workers' lag read 0 for 5 ms, a window grew from 4,096 to 84,296, and 6 s of work was let in. A mistake in the simulator's own queue showed it first, and then a new leader did. | Fixed: it grows once in 50 ms. It still shrinks only when a late batch has finished. |
| Read in the code: a repeat of saved messages was refused if its line was full. | Fixed |
| The quiet owner waited 450 to 660 ms. | [Fixed](bugs/a-shrunken-window-shut-out-newcomers.md) |

## In the audit

`reprise audit overload` has the hog submit 300 jobs of 256 parts a second. Wide jobs overload the leader and the workers, while narrow ones would be stopped by a researcher's rate, or starve the hog first. It repeats each success after 2.5 s, when the leader has forgotten it. Its messages go to jobs that count them by request.

A failed `Send` may be saved in part, and a gateway turns a flood's messages away unread. So for messages the audit demands only that none is lost or doubled.

One whole run, of 100 s with all its processes on three cores, passed ten of the eleven checks. `timing` failed twice, and neither cause was traced:

- The first flood of starts stalled a bystander's route for 1.7 s. The other three floods stalled them for 0.3 to 0.9 s.
- In the first flood of messages, 158,000 of 8.2 million were accepted and none refused. The rest timed out or were cut short, either at the gateways or in the starved hog.

It has not been run on an idle machine with more cores.

## The hog's process

`--hog-messages` used to measure the generator. Some 3,000 HTTP/2 streams in its process starved the simulated devices, and routes waited 3 to 4 s with most cores idle. The hog now runs as a child, which gets its order on standard input and prints each request's record.

Its first form used the client's own connections, which have no limit on their number, and built each attempt's messages afresh. On three busy cores it grew to 3 GB, and ended a minute late. It now has 16 connections to a node, and all attempts of a request share one encoded body. The benchmark's keeps up to 8,192 requests open, and the audit's 1,048 of messages.

One run each of `corvane --scale 0.1 --duration 15 --hog-messages 3000000`, with all processes on four cores:

| The hog | Its peak memory | Messages attempted, with repeats | Accepted or refused |
|---|---|---|---|
| 1,048 open, each attempt encoded | 1.5 GiB | 11 million | 2.0 million |
| 8,192 open, likewise | Stopped at 4.2 GiB | | |
| 8,192 open, one body | 1.0 GiB | 24 million | 1.9 million |

The last was starved, and began at most 3,600 requests. So these cores cannot show what the higher bound costs a cluster.
