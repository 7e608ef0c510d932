# Copies start only on cores that have room

## Problem

A lane judged each worker by its own cores. But workers on one machine share those, and so do the lanes of one worker. After a zone was lost, [the copies that were to help filled the cores](bugs/replacements-filled-the-cores.md) that every output now waited for.

## The rules

A *machine* is the set of workers with the same kernel, host name and allowed cores. Each tells the control lane what processor time it has used, and hears the sum for its machine. It passes that on in its hellos, so lanes know of each other's load within about a second.

| Copy | Starts |
|---|---|
| A shard's first two, or one that decides a dispute or lets a worker leave | At once |
| A third in a zone of its own. With one zone or none, one on a machine of its own while none is lost. Any third, if all workers have always shared one machine. | At once. It takes what its forerunner freed, or at worst slows one zone. |
| A third that stands in for a lost zone or machine | While the machine's workers use under 80% of it |
| One that replaces a slow copy, tries a shard elsewhere, or moves for load | The same |

In any 2 s, a lane starts copies for half of its part of that room, or one copy. The other lanes are starting theirs too, and each copy has first to catch up.
A machine with one worker in one lane is not limited, since that lane knows all of its load.

After zones, a shard's copies keep to different machines, and move apart again once they can. Lanes begin on different machines of a zone, in turn. A copy leaves a machine that has been full for 5 s, for one that is half idle.

When seats are dealt again, as after a zone's loss or return, a lane gives up workers without copies first. Before, it could lose its busiest, whose copies all moved at once.

None of this is journaled, and a node of the last release ignores the new fields. Its workers count as having a machine each.

## Options

| Option | Verdict |
|---|---|
| The kernel's count of idle time | It includes journal nodes, but also batch work at the lowest priority, which gives way. A cluster beside such work would never replace a copy. |
| Go by which copies lag | A lane sees only its own, so it would starve the others'. And it would stop only at 100%, where nothing catches up. |
| Excuse the workers of a full machine from being called slow | A machine that is really slow is full too. |
| Drop third copies when cores become full | Not built. Nothing that was measured needed it. |

## Limits

- While a zone is lost and the others are over 80% busy, shards have two copies. One more death then stalls them until a copy has caught up.
- Other programs and journal nodes are not counted. Workers in containers with their own host names, or with cores that only overlap, count as separate machines.
- A copy that catches up still runs as fast as it can, which on a machine of one core delayed routes by up to 0.7 s.
- In a cluster of two zones, every third copy counts as a stand-in. Without zones, a leader that is elected after a machine's loss does not know of it.
- A cluster whose load grows while a zone is out keeps its stand-ins.
