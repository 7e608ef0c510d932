# One admission rule

## Problem

Offered 4,000 starts a second on ten cores, 794c98bf made 501, where it could make 2,000. Counters showed why:

- Clients repeated slow calls at every node, and the leader held each repeat as new work: 39,270 offers for at most 16,000 requests.
- Every seal walked all of them, which took 42% of the leader's time. Admission was by epoch, so a longer queue drained more slowly.
- Starts passed the bookings and ends of running jobs, so no job ended for 10 s.
- The pace came from guesses: 300 µs a start at the gateway, where the truth was 2,800, and 10 µs an input at the leader. A grid 50 epochs behind counted as having no backlog.
- Gateways questioned the late grid about every request, up to 13,100 times a second.

## The rule

Each kind of work has a **window** at its lane's leader, which holds as much as the cluster finishes within that kind's **goal**. The rest waits, and owners take turns.

If work that was admitted behind *n* others took a time *t*, then *n* × goal / *t* would have taken the goal. Late work shrinks the window to that, and quick work grows it, at most twofold.
So no cost is known, or needed. The goal is a time for queueing, plus what the epoch and the commits are measured to take.

| Kind | Turns by | Finished when | Queueing | Least window | If it would wait 0.5 s |
|---|---|---|---|---|---|
| Results, crossings between cells, agents' news | None | | | | It never waits. |
| Bookings and ends | Lane | Two grids have executed its epoch | 50 ms | 512 | It waits. |
| Cancellations, finishes, other changes | Owner | The same | 50 ms | 128 | It waits. |
| Starts, counted in parts | Owner | Then the workers' lag has passed too | 25 ms | 32 | Refused |
| Clients' messages | Sender | It is committed, and the workers' lag has passed | 15 ms | 4,096 | Refused |

- **Priority is patience.** All kinds wait in the same grid. Once it is 25 ms behind, starts shrink to their least, and the others are untouched. No kind is compared with another, and none starves.
- **An owner with nothing waiting passes,** in a second window of the same size, or [as soon as that has room](bugs/a-newcomer-missed-the-pass.md). Turns alone would make it wait for the next credit.
- **The workers' lag** is how long ago a copy last had no input or light cell waiting. The second fastest copy of the median shard counts, and for starts, the median lane.
- **A repeat joins** the request that waits, by owner and request id, or by its bytes. For a second after its admission, a submission is answered from memory.
- **A refusal names a time.** The gateway gives the same verdict for the next 250 ms without compiling or offering anything, and spaces the times that it gives out by the owner's turns.
- **A repeat of an accepted submission is never refused for load or rate.** Before a gateway refuses, it asks the grid, in one question for up to 256 request ids. Messages that the lane has already are answered as saved.
- **The grid is asked** about a saved request only once the feed of jobs has passed its epoch or stopped, or after 250 ms.

Offers wait in lines, and lines in a heap, so a step costs the logarithm of the number of owners. A line may hold no more bytes than are left of 64 MiB.
Nothing is journaled, and a new leader starts from four times the least. Before `cluster finalize`, the leader goes by its own grid, and each refusal is one question.

## Ranks

An owner's *rank* is the work that she has been given, and the lowest goes next. A line that forms gets no less than the rank being served, so nobody saves up turns.

- **A rank outlives its line,** until the rank being served has passed it, or nobody waits. Otherwise [whoever sends one request at a time is always first](bugs/a-researcher-with-several-requests-got-no-turn.md).
- **The rank being served moves on by the work done for each line.** Otherwise an endless supply of new owners would hold it still.
- **The wait of an offer** is reckoned from two sums: the first offers of those who are due, and from each line as much as its owner is ahead. To add up exactly what is ahead would walk the lines for each refusal.
- **Work that passes is not charged.** The pass is as large as the window, so one who used much of it would be far behind at her first wait. Those in line get at least half of an even share.
- **One who is refused keeps no place.** If she did, she would push back those who were told to wait, and their refusals would be late. So when more owners ask than fit in half a second, who gets in is a matter of chance, and those who have just had a turn have less.

## Options

None of the rejected ones was built, but for the first.

| Option | Verdict |
|---|---|
| Fixed credits for each gateway | It bounded the queue, and made 489 ends a second where 468 to 654 were made without it. |
| Credit when an epoch has settled | Reports, digests and commits put that 100 ms behind, unevenly. And one busy job holds it back for seconds, which would stop everybody's starts. |
| A window of all that was finished within the goal | Windows admit in clumps. A clump finishes together however late it is, so the window would never shrink. |
| One window, and strict priority | It needs a start's cost in bookings, which is a guess again, and a flood of bookings would starve starts. |
| Refuse once the oldest has waited long | A burst is all taken before the first has waited. |
| A table of recent request ids in each gateway | A claim to be new may be five minutes old: 1.5 million ids in every node at the target's rate. |

## What went wrong on the way

**The first window admitted in clumps.** Against a modelled grid it made only 57% of what was possible, at each of three costs: the whole window went into one epoch, and the grid idled until the next one's seal.
An epoch now takes a third of the window at most, and the same test passes at 90%.

**A repeat is not always the same request.** After a long stop, the grid drops a submission whose claim to be new is too old, and its sender tries again with a fresh claim. That attempt was answered as a repeat of the dropped one, so the simulator's client waited for ever.
A gateway would have found no job, and told its client to retry. The minute of the claim is now part of a submission's name.

**Floods in the simulator showed three more holes.** A window at its least promised a pace 16 times too quick, so refusals came after 2 s and not at once; it now goes by its last batch. In 5 ms without word from the workers, the window of messages grew twentyfold; it now doubles once in 50 ms. And a repeat of saved messages was refused when there was no room to wait. These and the last fix came after the figures below.

**Bursts that the cluster could carry were refused.** With node faults, `corvane`'s submissions had a p99 of 2.9 to 3.3 s, where they had had 139 to 171 ms. By our reading, a late trickle shrank the window, the next burst was judged by that pace, and its times to retry reached 2 s.
Three changes went in together. Only a window that is half in use shrinks. Starts are refused only once their line has waited 250 ms. And no time to retry is longer than its owner's refusals have lasted.
In two unchecked runs of 20 s the p99 was then 85 and 75 ms, with no refusal, and routes' 23 and 21 ms. In one of `rush-hour`, submissions' was 1.7 s, and routes' 211 ms.
Since those runs, a late trickle also counts if the window has filled behind it. A least window of 128 starts gave `corvane`'s submissions 54 and 39 ms, but `rush-hour`'s 2.4 s and its routes 372 ms, so 32 stays.

**A longer goal buys little.** With 60 ms of queueing for starts, and 90 for the others, the overload below made 8,260 starts a second in place of 7,210, and its routes' p99 was 769 ms in place of 323. On five shared cores it made 2,680 in place of 1,810. The shorter one stays.

**`--hog-messages` measured the generator,** until the hog got [a process of its own](checking-overload.md#the-hogs-process).

## Numbers

One run each, on 32 virtual cores with five replicas, before the clients had a budget of repeats. They are the figures that `bench` prints before its checks, which did not run. The host took about three cores during the overloads.

| Run | Result | Target |
|---|---|---|
| `start-storm --scale 1.25 --duration 15 --surge-starts 4`, while 20,060 a second fall due | 7,210 starts and 7,940 ends a second, in 10.6 GB. Before the change, the run had not ended 48 s after its start. | The best rate is not known. Memory is that of the next row. |
| `start-storm --scale 1.25 --duration 10` | Routes' p99 60 ms, submissions' 83, in 11.1 GB. None refused. | 50 is missed; 100 is met. |
| `term-start --node-faults --duration 15` | Routes' p99 19 ms, and 42 in the worst second. None refused. | Met |
| `rush-hour --node-faults --duration 25` | Routes' p99 323 to 347 ms, submissions' 3.3 s. None dropped. | Missed |
| `start-storm --scale 0.5`, beside a hog in another process that got 8,900 starts a second | Others' routes' p99 126 ms, and under 50 in 9 of 11 seconds. None of theirs refused. | Missed |
| `corvane --duration 10` | Each second's p99 is 11 to 23 ms. | |

The overload had not recovered 3 s after it ended. The generator then still had up to 32,768 submissions open, which keep the cluster full for about 15 s more.
The gain of each part by itself was not measured.

## Other goals

With [the disk's stalls gone](trickled-writes.md), `start-storm` and a hog meet their targets, and `rush-hour` does not. Its slow seconds are the two in which most jobs are replaced while a leader fails. Results, which are never paced, are nearly as late as clients' messages.
A replacement of 11,900 jobs takes about 30 processor-seconds within 0.8 s, during a burst, on a machine whose 32 cores are two thirds busy before it.

[This patch](experiments/admission-goals.patch) tries five changes. Each figure is one whole run with node faults, on 32 virtual cores with five replicas, stopped before the checks.

| | Routes' p99, ms | Results' | Clients' messages' | Submissions', s |
|---|---|---|---|---|
| As it is | 340, 314, 168 | 281, 270, 123 | 496, 391, 215 | 4.7, 2.1, 1.4 |
| Messages may queue for 45 ms, and so no longer give way to starts | 147 | 84 | 193 | 1.4 |
| Also: finishes wait for the workers, their lag counts threefold and includes late commits, and goals do not grow with commits | 395; one run did not end in 66 s | 337 | 440 | 7.3 |

So holding starts back harder makes routes no quicker. The second row is within the noise of the first, and is not in force. On five cores, five runs that each replaced most jobs four times gave 37 to 58 ms, and none beat the present goals.
A goal of 15 ms for starts fails the tests against a modelled grid: the window no longer grows.

**Where we would look next is the Go client.** Under `start-storm --scale 0.3 --surge-starts 5` on five cores, it had tens of thousands of calls waiting, each with a timer and a share in one channel. It woke 3.9 s late and made 4,800 repeats a second, and 2,100 jobs started each second while 1,100 ended.
Routes did not recover in the 4 s that were left. On 32 cores at `--scale 1.25`, two such runs had not finished their jobs about 55 s after they began. A bound on a client's open submissions would end that, but in a client that many researchers share, one could hold all the places. Each caller [now has its own](at-the-limits.md).

**Too many messages.** `corvane --duration 12 --surge-messages 6` on 32 cores finished 0.95 and 1.08 million a second during the surge, in 13 and 15 GB, with no collapse. But routes waited up to 15 s, and had not recovered at the run's end.
Results are never refused, and a part takes its inputs in order. So a surge of them leaves a backlog that takes its excess divided by the spare capacity, which is far over 2 s.

## What it replaced

| | Before | After |
|---|---|---|
| Mechanisms | 9: a gateway's pace of starts, its pace of messages, its queue of control calls, the bit by which a burst yielded, a quota for an epoch, a bound on the grid's backlog, the exception for a lost grid, the pass for few crossings, and the pass of requests over crossings | 5: the window, turns, the pass for one with nothing waiting, joining, and the early refusal |
| Constants that pace | 13, of which 8 rest on a guessed cost | 15, of which none is a time that work costs: four goals, four least windows, two sizes of a unit, the first window, an epoch's share, a limit on growth, the time to retry and its limit. Four more say how long things are remembered or awaited. |
| Lines in the files concerned, without tests | 1,295 | 1,934 |

So there are fewer mechanisms, and more code. Joining, the queues' heap and the measure of the workers' lag are new work, which nothing did before. Four things that were meant to go have stayed:

| Kept | Why |
|---|---|
| The note of a rush | 128 busy jobs fit in one window, and earn their fuel before any lag shows. |
| The charges for jobs that are just starting | They bound bytes until workers report them. A window bounds time. |
| [Rations](shedding-overload.md) | One cell's backlog delays no light cell, so the workers' lag leaves it out. |
| A researcher's published rates | They are a quota, and the cheapest refusal of a flood of messages. |

## Limits

- Results cannot be refused or paced, so overload by devices is still shed only through later windows. Three times the capacity in messages was not measured again.
- A hog's messages are taken until its cells' backlog is rationed, or fills a shard's 4 MiB. On five shared cores, bystanders then waited over a second.
- When messages make the workers late, starts shrink to their least, whoever sent the messages. That may be why `rush-hour`'s submissions are still long; it was not traced.
- A refusal still costs a gateway about 45 µs. On five cores shared with the generator, 10,000 of them a second left 1,150 starts, where 3,000 are possible.
- A gateway that has just refused a researcher's messages for her rate turns the next away unread, repeats included. Limits on open requests can refuse a repeat too.
- Overload can still fail the fifth check, which allows 5% of devices' time to be idle. Of three checked runs of `start-storm --scale 0.15 --duration 12 --surge-starts 8`, on five cores of a machine at a load of 145, one passed all six. The others failed one check each, and idled 7% and 12%. Those runs made 1,000 to 1,350 starts a second.

## Against the last release

`corvane --duration 15 --node-faults` with five replicas on 32 virtual cores, in turn, with every check passing. "After" has all the changes that came with this rule, and each build used its own generator.

| | 794c98bf | After |
|---|---|---|
| Routes' p99, ms | 33, 33, 29 | 30, 22, 23 |
| Longest route, ms | 71, 66, 89 | 123, 65, 60 |
| Submissions' p99, ms | 91, 65, 110 | 69, 70, 69 |
| Cores | 15.6, 15.6, 15.7 | 16.3, 16.4, 16.1 |
| Peak GB | 9.0, 9.9, 10.3 | 9.9, 10.2, 10.2 |

The extra 0.6 cores are not traced.
