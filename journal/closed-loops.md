# Closed loops, and researchers in the benchmark

Every workload's devices run freely and take no commands, so no figure covered the loop that the examples use. And client messages went
under the operator's token, which has no rate limit, pace or access check.

## Timing a loop

We added [a command of its own](../workloads/README.md#closed-loops), not a sixth shape: the workload format is fixed, and its checks rest on inputs that do not depend on answers.
The device times the loop, since a program sees only the time of its epoch. It draws counts and simulates no circuit, or the figure would be the simulator's.
It also takes the optimiser's step in Go, so every command is checked to the last bit at no cost to the cluster. A test plants a wrong
angle (by 10⁻¹²), a wrong result and a failing job. The comparison of replays has no planted fault there.

## Where the time went

Profiles of 2,000 jobs for 5 s, on a shared machine:

| Where | Finding |
|---|---|
| Workers, saturated | 72% in cells, and flat: `dict.items()` 9%, making the command's JSON 9%, reading the outcome 6%, allocation 13% across those. We expected one hot spot, and changed nothing. |
| Journal nodes, 100 ms commands | 30% in system calls, for packets and syncs, as in [the commit path](commit-path.md). |
| Agents, 100 ms commands | 48% in bringing devices up to date. Each command or answer made the agent walk all its 250 devices twice. |

That last was the one cost that grew with something other than the work. An agent now keeps a list of the devices that a command, a result or a report has touched,
and walks all of them only when the schedule changes or a window starts or ends. A heap of window edges would save those walks too; we did not build it.

Eight agents with their devices took 2.68 and 2.69 cores before, and 1.83 after, at 19,000 iterations a second. In a second run after it the host was busier: 1.09 cores at 17,200.
The waits did not measurably change (p99 11 and 8 ms before, 12 and 49 after).

## Who sends client messages

| Option | Verdict |
|---|---|
| The operator acts for each owner | It meets the limits, but not the look-up of tokens, which proved to be the fault. |
| A session for every owner | Not built. At twenty times `corvane`, nearly each of 40,000 messages a second would be a request, with up to 80,000 reply streams, from one machine. |
| **Eight researchers send, and owners share their jobs with them** | Every limit and check applies. Messages share requests more than real users' would. |

Making 40,000 tokens would have been quadratic: each grant read the whole table from the grid, and so did every gateway after each change and every second.
A grant now asks for one token, and a gateway for the changes since a mark. The mark is a sum of the tokens' digests and not a count, so it means the same on every
host and after a reload, and a host that does not know it answers in full. With three gateways, 40,000 tokens and the first jobs of `small` took 6 s, once, on a busy machine.

## A second look

Two pairs of runs of 7 s with 2,000 jobs, on a loaded machine. `5aa794a` made 86,000 and 119,000 iterations a second, at a p99 of 54 and 35 ms. With flat loops over `items`, it was
75,000 at 71 ms (under the profiler), and then 135,000 at 34 ms, where the default had become three lanes. So no gain is established. An iteration took 100 to 106 µs of the system's processor time in all four.
No node was near saturation, so the rate is set by how long an iteration waits, and we did not find where.
The last run also has a quicker quoting and decoding of JSON.
