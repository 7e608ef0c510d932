# Running on separate machines, and rehearsing that on one

## Problem

Runs on separate machines were set up by hand, and went wrong where that cost most. In one trial, six of ten never founded their cluster and the generator's results were not fetched; in another, the nodes' logs were lost.
And `--round-trip` could not rehearse them: it has no jitter and no link to fill, and [a cluster on loopback has no heavy lane](separate-machines.md#second-reading).

## Why foundings failed

Those runs left no logs, but this fits, and shows with `794c98bf` on one machine. Make a folder with `reprise init`, and run from a fresh copy of it twice. The first `cluster wait` founds the cluster.
The second waits for ever, as [the right to found is spent once](founding.md), and its receipt is in the user's home. That guard is right, and a benchmark should not carry a cluster's folder at all.

## Design

Every machine runs `reprise bench-machine` with the same arguments but for its index, in any order. They share only a file of random bytes, from which both ends of a TLS connection derive one key.

1. Machine 0 makes a new cluster's folder. The others check in, and one with other names or counts is refused at once.
2. Each gets its credentials, and starts its nodes in a new folder. Machine 0 founds the cluster, and waits until every node is ready.
3. It runs the benchmark. Nodes log straight into the output folder, and the waits are written there before the checks begin, so a run that breaks still leaves both.
4. It tells the others that the checks are over. They stop their nodes, and [the floor](floor.md) is timed once more. When it hangs up, they delete their data.

No command passes between machines: what each runs follows from its own arguments. A machine refuses an output folder in which it has run before.
A node that dies starts again after 4 s, and fails the run unless `--outside-faults` is given. A machine whose own command is killed cannot come back into that run.

`reprise bench-rehearsal` starts those very commands, each in a network namespace whose only way out is a TUN device, and carries the packets itself.
A packet queues at its sender's link, travels half the round trip and some jitter, and queues at its receiver's. A link drops what exceeds 50 ms of queue.

| Option | Why not |
|---|---|
| `tc netem` on virtual links | The kernel that we had was built without it, as small ones often are. |
| Jitter and caps in the proxies of `--round-trip` | Only a cluster that the benchmark starts is behind those, so the rehearsal would skip the founding, the sites and the heavy lanes. |
| One machine starts the others through a remote shell | It needs access that a borrowed machine may not give, and that the benchmark should not have. |

## Seen, on four cores

| Run | Result |
|---|---|
| `small` on each number of machines from 5 to 14 | All ten founded, in 2.3 to 2.8 s, and passed. |
| `small` on 48 machines, with five replicas and two sites | It founded in 5.0 s, and passed. |
| `corvane --scale 0.1` on 8, with 2 ms and 1 ms of jitter | The floor of a plain route was 6.5 ms with the nodes stopped. Beside the load it was 20, and the route 22, as the cores were full. |

So a rehearsal's times mean something only while cores are spare. Its machines share one kernel, so they count as one for stolen time, and each node takes the whole memory for its own.
Running the machines at a lower priority than their network decided nothing: a plain route's median was 56 and 36 ms with that, and 82 and 56 without, but followed the host's stolen time as well. It was dropped, as they would yield to any other work.
A rehearsal needs root: inside a user namespace, setting up a machine's network was not permitted.
**None of this has yet run on separate machines.**
