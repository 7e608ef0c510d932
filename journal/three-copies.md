# Three copies of each part

Nothing takes effect until two workers vouch for it. With only two copies, one slow or dead worker then stops every job that it runs,
and a timeout that lets the other through lets a wrong copy through too.

## Options

The longest route of six hops in the simulator, with one of three workers hampered:

| Copies | Worker 200 ms slow | Worker dead | A wrong copy |
|---|---|---|---|
| Two, with a timeout | At most 160 ms | At most 160 ms | Takes effect while its twin is late |
| Two, no timeout | 1,390 ms | 1,990 ms | Never takes effect |
| Three, no timeout | 30 ms, as when calm | 30 ms | Never takes effect |

We chose three. Workers run half as many cells again. `TestOneSlowOrDeadWorkerOfThreeDelaysNoRoute` allows no route 50 ms.

## What follows from it

- **A slow worker of three keeps its copies.** Taking them away would leave two for at least 30 s, in which a second slow worker would delay everything.
  It stops storing checkpoints. Nothing waits for it, so it [goes on from a later checkpoint](catching-up.md) whenever that is sooner.
- **An outvoted worker gets the shard back at once if there is no other.** It can do no harm. If it keeps losing, it rests for 30 s and four times as long each time, since each loss is a fault in the journal.
- **Two copies that differ with no third start again in turn**, the oldest first. A flipped bit does not survive a start from an agreed checkpoint.
  The replaced run's digests still count, so the journal names the worker that was wrong. Two runs on one node never agree with each other.
- **Room** is what fits with the largest worker lost. Dividing the sum by the number of copies overstated it: workers of 100, 200 and 300 were given 150, though the smallest must run everything.
- **A move must narrow a gap by an eighth of the load**, and not a fifth. Loads are half as large again, and a fifth left four workers with 11 to 14 copies.

## Flipping bits

The simulator flips bits by reflection in an actor's own memory, so the workers have no hooks for it, and a new field of a message is covered unasked.
It spares offsets and counts that only end the process. Its first run with two workers found that [a flipped constant outlived every new start](bugs/a-flipped-constant-outlived-its-copy.md).

## Fresh seeds

No promise of the simulated clusters was broken in 5,000 seeds from 510000000 at 581fc7b7, nor in 10,000 from 620000000 at 09094ff7. The 10,000 flipped 119,295 bits beside 54,326 node faults, and checked 3.8 million outputs.
The same seeds' [recoveries and restores](lineage-generator.md#what-it-found) are counted apart.
