# A generator of recoveries and restores

## Problem

Each bug in telling histories apart took a particular sequence, such as three recoveries and a node of the second. Testers found them by hand on real processes, and each fix had a hole of its own.
The simulator had no archive, recovery or restore.

## Options

| Option | Why, or why not |
|---|---|
| Real nodes under a seed | One recovery takes about 20 s, and no run repeats. |
| Add these steps to the simulator's clusters | The archiver, the index and the recovery are not actors, and a seed there spends its time on jobs. |
| **Production logs, identities, indexes, archiver, recovery and restore, with stand-ins for Raft and the machines** | About 0.2 s of processor time for a founding and eight more steps. |

The stand-in for Raft trusts equal terms and indexes, as Raft does. The stand-in for the machines digests each epoch's seal and inputs, so any mixing of histories changes a hash.
The checker derives each lineage's last hash from its archived inputs.

## What it found

| Seeds | Failed | Cause |
|---|---|---|
| 200 | 18 | [A stray entered a restored archive](bugs/a-stray-entered-a-restored-archive.md). One log also showed that [a young restore ended early](bugs/a-young-restore-ended-early.md). |
| 400 | 3 | The first fix for that, and [a mount point taken for a new archive](bugs/a-recovered-node-archived-beneath-the-mount.md) |
| 2,500 | 10 | In 2, [two runs met in one lineage](bugs/two-runs-met-in-one-lineage.md). The other 8 were the generator's own: it wanted a hash that a recovered cluster had yet to derive again, and derived one without the digests that a log had let go. |
| 10,000 | 19 | Two runs again, where a data lane was behind |
| 10,000 fresh ones | 0 | |
| 5,000 from 510000000, at 581fc7b7 | 94 | In 92, a worker stayed out of a replaced lineage, a new rule that the generator did not yet know. In 2, a lineage ended with the hash of another. |
| The same 5,000, at c9b715ce | 0 | |
| 10,000 from 620000000, at 09094ff7 | 1 | [A recovery cut a lane at a segment's end](bugs/a-lane-was-cut-at-a-segments-end.md) |
| 10,000 from 730000000, at 3af02a59 | 1 | [A worker went back to a replaced lineage](bugs/a-worker-went-back-to-a-replaced-lineage.md) |
| 10,000 from 2310008680, at 293f96b8 | 0 | |

Its test plants three bugs: a recovery that keeps its parent's prefix, a lineage that inherits what it gave up, and one that forgets its grandparent. Two more were planted in the archive's code by hand, and each showed within 300 seeds.

## What it leaves out

Changes of nodes and lanes, crashes inside a recovery, messages between lanes, and folders of earlier releases. Tests of the restore package and the golden tests have those.
