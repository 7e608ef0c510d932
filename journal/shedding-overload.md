# Shedding overload at the door

## Problem

Lanes took client messages at any backlog. A burst of 3.5 times capacity left routes of 62 s, hashes 39 s behind, and every healthy worker judged slow.
And a request had one outcome, so a Go session that also wrote to a dead lane soon had all of its 256 requests waiting there.

## Design

A worker names each cell whose backlog has passed a second and still grows. It adds how many messages a second would bring that to 0.3 s, going by what the cell has lately taken.
The lane's leader goes by the second fastest copy, as for [ceilings](busy-neighbours.md#ceilings), and refuses what is past the ration. A refusal changes no result, so it is not journaled.

A request may be saved in part. Its answer names the first unsaved message of each part, for a backlog and for a dead lane alike. The client rests those streams, and the rest go on.
A dead lane's streams share one request until it answers.

Results cannot be refused. So the leader journals the owner of a cell whose messages it refuses, or whose results have outrun it for 10 s more, and the grid postpones that owner's bookings.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How much is let in? | A rate for each cell | A door that is open or shut: a client that has queued 64 MiB would send it all before any lag showed. For that reason a ration also ends gradually. |
| Who is the cause? | The cells that lag, as their workers see them | Whoever sends most: a thousand cheap messages may cost less than one dear one. |
| An owner with one job, beside one with hundreds | Is spared for 10 s, while the other's rations are cut | Turns by owner in the workers: it would cost every message a look-up. |
| A failover's burst | Does not grow, so is no overload | Lag alone, which a stall has too |
| Where does a booking wait? | In its cell, which asks again each second | An error: programs would have to handle it. In the grid: its state would grow with the overload. |
| How does a client tell lanes apart? | It is told when one fails | By looking up each job: a call for each, and a request for each lane even while all are well |

The rejected ones were not built. The first version named an owner at once, and estimated every wait from counts. It so withheld windows in `backlog`, whose agent releases 6 s of work at once,
and in `heavy-work`, where two inputs looked like over a second.

## Numbers

`BenchmarkOverload` in `internal/lab/bench/neighbours` finds a cluster's capacity in a closed loop, offers three times that, and checks every reply. Its source skips messages while a second's worth are unsaved.
These are three runs each, in turn, on eight cores. Other benchmarks ran on the machine's other cores, so capacity differed by up to a third before and after a flood.

| | Before, with a flood of 10 s | After, with one of 20 s |
|---|---|---|
| Goodput, as % of capacity before the flood | 98, 114, 103 | 112, 111, 102 |
| As % of the higher capacity | 81, 114, 81 | 108, 84, 82 |
| A bystander's p99, ms | 41, 22, 48 | 41, 60, 58 |
| Median wait of the flood's saved messages, s | 10.3, 7.3, 9.7 | 0.23, 0.19, 0.24 |
| Their longest wait, s | 18, 14, 21 | 4.5, 3.4, 3.9 |
| Recovery, s | 25, 23, 31 | 2.6, 2.3, 3.4 |
| Workers judged slow | 0, 1, 0 | 0, 0, 0 |

On an idle machine, with floods of 15 s, six runs in turn gave these. The runs on 32 cores waited 14 to 34 processor-seconds for their host.

| | 8 cores | 32 cores |
|---|---|---|
| Capacity before, a second | 9,142, 7,508, 8,641 | 29,170, 28,361, 29,026 |
| Capacity after | 11,064, 9,395, 10,896 | 30,974, 33,209, 30,083 |
| Goodput | 10,643, 10,216, 9,626 | 33,751, 33,604, 35,315 |
| As % of the higher capacity | 96, 109, **88** | 109, 101, 117 |
| A bystander's p99, ms | 53, 46, 62 | 49, 47, 57 |
| Recovery, s | 3.1, 2.1, 2.8 | 2.5, 2.5, 2.4 |

Five of the six kept 90%, and no worker was judged slow. A share above 100% shows that the closed loop finds less than the true capacity. Against the best rate of any run on as many cores, goodput was 87 to 96% and 95 to 100%.

With messages ten times as dear, on four shared cores, the bystander's p99 was 181 ms.

Of 18 workloads with their node faults, on 8 to 24 cores, 15 were refused nothing. `backlog`, `fast-loops` and `split-job` were each rationed once, on 8 or 12 cores, and that run of `backlog` did not end within 75 s. Results then had to outrun a cell for only 3 s, which that workload's release can last.

## Limits

- A flood is taken whole for about 1.5 s, up to the API's rates, or for 0.8 s [if it is steep](bugs/a-steep-flood-was-taken-for-too-long.md). Nothing knows what a message costs before some have run.
- Windows that are booked, and requests that are in the queue, stay. `corvane` books about 30 s ahead, so overload by its devices is shed only after that.
- Calls are not rationed. A flooded service refuses them once [its memory is full](pricing-messages.md), and neither owner waits for windows.
- All who write to one part share its ration.
- A Go session's streams that rest may queue 64 MiB together. A goroutine that posts more to them waits, and so posts nothing to others either.

## Second reading

The Go and Python clients of this build and of 09fbddb7, and plain HTTP with and without `partly`, flooded nine jobs that check their messages' order. Meanwhile each journal node was killed in turn, and then two were paused.
All 48,055 acknowledged messages came once and in order. A request without `partly` gets `resource_exhausted` and a time to retry, never a success.
A recorded script's rationed messages came in order too, and its rerun matched.
Two bookings that a flood had postponed were granted after it, and a third's job could be cancelled. One of them was replayed and rerun, and matched.

| What broke | Now |
|---|---|
| While a failover's burst was worked off, one slow tick counted as growth. So did a feed that ran faster than its lane. Both showed in the planner's tests. | Only a new peak is growth, and only while the cell loses ground to its lane. |
| A flood shielded a worker that was stopped nine tenths of the time. After 20 s, `reprise cluster` saw no problem. | A worker is slow all the same once its twins have been four times as fast for 5 s. That one was named within 17 s. |
| A Go stream's bound on its runs could overflow in a long rest. | It is capped. |

Two tests had been loosened, and both were right. `TestAFloodIsHeldToCapacity` allows 3 s of backlog again: the guard against a few dear inputs had delayed the rationing of many cheap ones too.
The simulator's `checkSteering` again works out every job's number, also while a lane is silent.

Afterwards, in three floods of 15 s on eight cores, a bystander's p99 was 58 to 63 ms, recovery took under 2 s, and no worker was judged slow.
Goodput was 109 to 125% of the capacity before the flood, but 73 to 80% of that after it, when the workloads on the machine's other cores had eased.
