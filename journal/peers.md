# What other systems reach

The starting design needed to know two things: whether a system that stores every hop could carry Corvane's 300,000 messages a
second, and how fast a replicated log can take inputs if only those are stored. Early trials measured three systems on 16 cores
over loopback, three runs each. Latency is at half of saturation.

| System | Work | Per second | p99 |
|---|---|---|---|
| Restate 1.8, 3 nodes; it stores every hop | Messages over 40,000 keys, uniform | 5,500–7,800 | 20–83 ms |
| | The same, Zipf 1.1 | 1,000–1,400 | 8–12 ms |
| NATS JetStream, 3 replicas, fsync | 64-byte inputs, singly | 129,000–185,000 | 14–16 ms |
| | 2,000 to a message | 5.4–5.7 million | 7–9 ms |
| Bare etcd Raft, 5 replicas, fsync | 64-byte inputs, ready batched | 1 million | 2–3 ms |
| | The same | 3 million | 6–11 ms |

These figures are published ones. We took them from secondary sources, and did not repeat them.

| System | Figure |
|---|---|
| Restate | 94,000 actions a second on 96 cores |
| Calvin | 500,000 transactions a second on 100 nodes |
| Aeron Cluster | 250,000 to 2.2 million messages a second, with no sandbox |

## What follows from them

- **Storing every hop is out of reach.** Restate's best run carried about a fortieth of the load, and a hot key cost it another
  factor of five. In Reprise, messages inside a cell are derived and never stored.
- **Batching decides what a log can take.** It gave JetStream at least 29 times the rate. So producers and the log batch whatever
  is waiting ([log.md](log.md)).
- **Raft is fast enough,** with most of a route's 50 ms to spare. The lanes use etcd's, guarded against
  [stale disks](stale-disks.md).
- **Calvin's rate comes with a barrier,** which [lanes.md](lanes.md) rules out and [stamps-or-lockstep.md](stamps-or-lockstep.md)
  measures.

The rows do different work from one another and from `reprise bench`, and none ran on the same day as Reprise. They give
orders of magnitude, not a ranking. [Reprise's own figures](../docs/performance.md) are in the manual.
