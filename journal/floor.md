# The floor of a route

## Problem

On 400 machines a route's p99 was 199 ms, and nothing said how much of that was the machines'. Round trips, syncs and their tails
differ between machines and between hours, so only a yardstick that is timed in the same run can tell. `reprise bench --floor` times one: a bare
chain with the hops, quorums and syncs of a route in the release `794c98bf`, which computes nothing and waits for no beat.

**The floor stays fixed.** A later release that needs fewer commits may go below it. `TestAChainWaitsForItsHopsQuorumsAndSyncs` pins the times of the second table.

## Derivation

Paths are under `internal/journal/`, at `794c98bf`. A *visit* is one entry in one lane.

| Step of the route | Where | In the chain |
|---|---|---|
| An agent offers a result to the lane's leader. | `producer/producer.go`, `send` | One hop |
| A client's message goes through a gateway, which it picks at random. | `client/client.go`, `producer/request.go` | A hop to a random journal node, and one to the leader unless it is that node |
| The leader sends the entry to the followers, to the workers and to its own log, none waiting for another. | `replica/ready.go`, `replica/ahead.go` | The same, to every voter and to the copies of a random shard |
| A replica writes and syncs in order, one sync for all that waits, and then answers. | `wal/writer.go`, `commitBatch` | The same, with the same system calls |
| The entry commits once a majority has it. The leader's own disk is one vote, and need not be among them. Only the control lane commits early. | `replica/fence.go`, `Committed`; `replica/early.go` | A majority of the voters |
| Copies run the entry ahead of the commit, and an output passes once two vouch. | `lane/gate/stream.go`, `outcome` | Two of the shard's workers echo it. |
| A crossing to the same lane does not wait for the commit, and takes no hop. | `lane/ahead.go`, `admitInward` | The next visit begins on two echoes. The entry is still synced, ahead of the next. |
| Every other output waits for the commit too. | `lane/ahead.go`, `take` and `flush` | The same |
| A crossing to another lane is offered to its leader. Nothing on the route waits for the answer. | `lane/outlet.go`, `flush` | One hop, unless one node leads both |
| A reply goes from the leader's node to the agent, or through the client's gateway. | `replies/relay.go`, `Flush` | One hop, or two |

Markers, the control lane and digests are on no route. So with a round trip R and a sync S:

| Route | Visits | From an agent | With R = 40 ms and the nodes stopped, median |
|---|---|---|---|
| Inside one part | A | 2 R + S | 84 ms, or 2.1 R |
| A call inside a lane | A, A, A | 4 R + S | 168 ms, or 4.2 R |
| A call across lanes | A, B, A | 5 R + 3 S | 211 ms, or 5.3 R |

A client adds R. The last column is one run of `corvane --scale 0.1 --lanes 2 --journals 5 --replicas 5 --round-trip 40ms --floor` on four cores.

A chain draws its processes by [its class's shape](../workloads/FORMAT.md), and makes a visit wherever the next lies in another part. A linked class first visits the service's lane, and its own again. Of several branches, the last to end counts.
Branches that go to one lane together share an entry. *Inside* puts all parts and the service in one lane. *Across* puts the service in another, and deals the parts to the lanes in turn.
Each chain draws its source (device or client), its size and whether it is noisy as the workload does, so a class's p99 has the same mix. Later visits carry the class's messages, and a reply is empty. Links use TLS, and are open beforehand.

## What is left out

Each of these lowers the floor, and so makes a target that rests on it harder.

- The beat, offers' gaps, all computing, and the queues that the load makes inside Reprise.
- [Couriers and feeders](separate-machines.md#a-leader-sent-each-byte-seven-times), which add half a round trip to a visit in a heavy lane, and copies that may not run ahead: those of a worker with under half of a lane's shards, or of a lane with one voter.
- Growing a file: the chain's log is written once beforehand.
- The generator's lateness. A chain's clock starts when it is sent, and a route's when it is due.
- Chains that never end, which are counted as `lost`. The layout is copied before the load, and follows no later move or death.

Two things may raise it. A station shares its machine's cores, disk and link with the node, so a busy Reprise lifts its own floor; that is why the floor is timed again with the nodes stopped.
And with `--round-trip`, the proxies run in the generator's process, as the cluster's do. With four cores nearly full, the first row above was 121 ms beside the load, and the route itself 127.

## Choices

| Option | Why not |
|---|---|
| Arithmetic on a ping and a sync | The second fastest of four has another tail than one, and tails are the question. |
| A first prototype, whose followers only echoed | It had no syncs, no majority with the leader, and no shortcut inside a lane. |
| Stations inside the nodes | They would share the nodes' collections and scheduler, and could not run with the nodes stopped. |
| Stations inside the generator, on one machine | The same, with the generator's. Each is a process. |
| Always on | `corvane`'s six shapes at 20 chains a second each make up to 1,000 syncs a second with five replicas, on the disks under test. |

A p99 from 20 chains a second rests on 5 chains after 25 s, so compare long runs or several.

## Second reading

A second reader (a model), who wrote none of the floor, followed each row of the derivation in the code of `794c98bf`.

**The chain has the hops, quorums and syncs of that release's route in a light lane, and no more.** It has fewer than a heavy lane's, or that of a lane on more than six workers, as listed above. Those hops spare a leader's link, and no machine forces them on a route, so they stay out.

Three things were wrong, and were mended before any tuning.

| What was wrong | Effect on the floor |
|---|---|
| A pipeline visited every part, also those that hold no stage. | Too high, if its memory had split it |
| Other shapes drew parts at random. With two parts, a job may have all its odd processes in the second, so that every hop crosses. | Too low |
| Every visit carried the whole input, and all three copies sent it back. | Too high for large results on a capped link |

As a check from outside, a thin workload ran once on `794c98bf` and once beside the floor, with `--lanes 2 --journals 5 --replicas 5 --round-trip 100ms`, on two crowded cores. Cells are medians, in ms.

| Class | Route of `794c98bf` | Floor, stopped | Floor, beside the load | Route in that run |
|---|---|---|---|---|
| Stream | 252 | 211 | 379 | 379 |
| Linked loop, inside or across | 506 | 423 or 532 | 746 or 947 | 816 |
| Wide job in parts | 630 | 527 | 901 | 892 |

So mind these when a target rests on the floor.

- **Use the stopped floor, and report both.** On full cores the other is as slow as the route, so any route would be within 1.5 times it.
- The worst shape is always across lanes, though one call in L stays inside. That raises a linked class's floor a little, most with two lanes.
- It copies the run's replicas, lanes and parts. To split jobs further would raise it, so compare floors only of like layouts.
