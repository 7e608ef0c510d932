# Zones

## The problem

Placement knew no racks. With 15 journal nodes listed rack by rack, every lane had its majority in one rack, and losing the first stopped the grid. A layout that was interleaved by hand
lasted until the next `balance` or `drain`. A third of 100 nodes going down gave 42 separate problems. And of 395 workers, one lane used 32, while admission counted the memory of all.

## Where a zone is written

| Option | Verdict |
|---|---|
| A flag of every node, as in CockroachDB | Kept for workers, runners and agents, which a scheduler may start anywhere. It fails for journal nodes: their zones are needed at the founding, and while they are dead. |
| In `reprise.toml`, free to edit | Every node derives the founding layout from that file. Two nodes with different zones would found a lane with different members. |
| In the certificate | Moving a machine would need `ca.key`. |
| **In the topology, with the file giving the first ones** | Chosen. It changes under load, with an author, like all else about a cluster's shape. A journal node refuses a file with other zones than it was founded with. |

A node without a zone may be in any. We first meant to give it a zone of its own. But choosers would then prefer a spare that nobody had labelled, and the report would promise too much.
With the chosen rule a cluster without zones needs no case of its own, as all its nodes tie.

## Replicas

`zones.Choose` places every new replica: at the founding, and for `add-lane`, `drain`, `balance` and repair. The grid runs on the control lane's replicas, and files lie on a lane's, so both follow.

It keeps each zone to a minority, and then takes the idlest node. The widest spread would be a little safer with five replicas in five zones. But in zones of 10, 10, 10 and 1 machines,
the single one would replicate every lane. Where no node keeps the rule, the replica goes where it breaks the rule least, since a live replica in a shared zone is better than a dead one.
`balance` mends such lanes before it evens out load, and never gives up a zone for load.

## Copies

A copy goes to another zone unless the workers there are slow, leaving or short of memory. Load comes after that. When a zone returns, the workers that stood in give their copies back, all at once if the new workers are at ease.

In three zones every shard has a copy in each, so a lane can do only as much as its workers in the thinnest zone. The roster therefore has lanes trade workers until each has its share of every zone.
Dealing each zone's workers to the lanes separately would be simpler. But with 20 racks, every lane would need 20 workers, and grouping the racks in threes would reshuffle all lanes when one rack dies.

Random rosters found two faults in the first version. Small zones took every seat from some workers of a large one, which stood idle. And a trade could free a seat that was given up only at the next change, which is usually a failure.

## Capacity

A lane has 48 copies, so memory and cores count for 48 workers a lane at most, and not for those that are drained or that no lane hears. With three zones or more, the cells must fit without the third largest, as a lost zone's copies
start again elsewhere. That costs room: 30 workers in three zones admit what 20 hold, where without zones they admit what 29 hold.

## The report

Problems are sentences from many parts of the system. Giving each a code and subjects would touch them all, and every later one. Instead a problem goes under the outage of a node that it names, and more than three
lines that differ only in their numbers become one. So a new kind of problem is folded with no more code, but only outages are recognised as causes. `--all` and `--json` keep every line.

The tolerance counts healthy voters, and grids and copies that have caught up, and not the wanted layout. A dead worker counts for up to 2 s more.

## Measured

`reprise bench workloads/other/lost-zone.json --duration 30 --zones 3 --node-faults --strike-zone --strike-lane N` is `corvane`, in which a leader's zone is killed for 6 s, and later frozen for 6 s.
It ran at `a651d301` on an idle machine with 32 cores, with seeds 55101 to 55103. All six checks passed each time, and no reply was missing.

| Cluster | Zone of the leader of | Longest route, ms | p99 in the second of the kill | Of the freeze |
|---|---|---|---|---|
| 3 journal nodes, 3 workers | The data lane, two runs | 171, 173 | 66, 42 | 156, 150 |
| | The control lane | 44 | 14 | 17 |
| 6 journal nodes, 5 replicas, 6 workers | The data lane, two runs | 182, 170 | 38, 64 | 180, 156 |
| | The control lane | 106 | 14 | 18 |

A freeze costs more than a kill, as no connection closes. No run was made on separate machines, or with a delay between zones.

`reprise audit zones` ran twice with its 12 nodes on two cores, where routes stalled for up to 1.0 and 2.2 s without any fault. Ten checks passed each time. That of timing failed, with stalls
of 1.4 to 2.6 s in five of nine faults of a zone, and in one of three of a single node.
On an idle machine with 32 cores, at `a9fe77ee`, it passed all eleven checks in three runs of three. In their 24 faults the longest route was 93 ms for a kill, 170 ms for a freeze, 240 ms for an isolation, and 91 ms for a kill during a drain.

## What it found

`prefer-zone` waited for ever for one node. The last node to leave the control lane stays on the list of those that may run a grid, and a data lane hands no lead to a node whose grid is silent.
So that node could never be handed a lead again, by `balance` either. Only the control lane's present replicas are now judged in that way.

## Limits

- Until semantics 7 is in force, a replica that moves and its successor both vote for a moment. Losing their zone just then stops a lane of three or five. From then on they [swap](swaps.md).
- If the preferred leader is down, the election takes any replica, even if another is in its zone. The winner [hands over](who-leads.md) to that one after 2.5 s.
- Copies, feeds and couriers ignore the distance between zones.
- Losing a zone that is larger than the third may leave the workers short of memory, as losing one of two does.

## Second reading

Reading and [the soak](soak.md) found these. Each fix has a unit test.

| Found | Now |
|---|---|
| Admission left room for the largest zone. So 100 + 1 workers admitted what 33 hold, and 100 + 1 + 1 what one holds. Nine dead workers of a zone of ten cost more room than ten. | It leaves room for the third largest, which is the same in even zones. |
| The report promised to survive any zone while one whose nodes were all drained still held a majority. It also counted copies that disagree. | It judges every zone with a voter or a copy, and counts disputed copies as one. |
| Workers numbered rack by rack put all five witnesses in one rack. | More are added until three lie outside any zone. The first five stay, since an old disk asks those. |
| A restore forgot `cluster zone`. | It keeps the zones under the same authority and addresses. |

A founder whose file put a journal node in another zone stopped, and named both layouts. `init` accepted zones named `a.b`, `Ünï`, `1` and `true`, and refused an empty name, a space and a leading dash.
Six kills of a zone during a drain did not hit the moment in which a replica and its successor both voted.

`TestAudit` and the web page's test of a dead worker only gained steps, so both are as strict as before. `TestAudit` has one journal node and one worker in each zone, so its layout is unchanged.
