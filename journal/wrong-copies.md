# A wrong copy that dies before it is caught

[The gate](gate.md) has since replaced the waiting, receipts and audits below. The balance of each epoch remains.

The first output wins, so a copy with bad memory can have a wrong crossing stamped before its digests are compared. The starting
design answered that with a divergence fault, journaled when the copy is outvoted, which turns those stamps into recorded inputs.

**Seed 113 of the first 600 simulator seeds broke it.** One copy was corrupted, its crossing was stamped, and a power cut took the
copy before it reported. Two fresh copies then agreed with each other, their correct crossing was dropped as a duplicate, and the hash
was chained. Full replay derived other bytes than the stamp: a divergence with no record. We had thought of the loser as something
that stays to be judged. But bad memory and a crash are likely to come together.

| Option | Why not |
|---|---|
| Stamp a crossing only when both copies have sent it | Every call then waits for the slower worker, which is what two copies are there to avoid |
| The destination compares a duplicate with what it stamped | Misses an extra crossing that no right copy ever sends, and may find out after the hash is chained |
| Cover the last epochs of every copy that disappears | Every move and restart would turn derived crossings into recorded ones, and a new leader does not know which copies there were |
| **Balance each epoch** | Chosen |

Each crossing has a 64-bit mark over its source, destination, number and content. Copies agree on the sum of the marks that they sent
in each epoch, as one more digest. Each lane subtracts the marks that it stamped. Once an epoch has settled, the sum over all lanes is
zero unless some stamp is not what the agreed copies sent. The control leader checks that before it chains the epoch, and otherwise
journals a divergence that covers the epoch's crossings. It costs 8 bytes for each lane and epoch.

We expected to pay for it in telemetry lag, since hashes now wait for the settled epoch to go round. Workers therefore report every
50 ms while they are busy. The lag at the end of `corvane` was 129 to 190 ms in six runs.

Seed 113 passes, and is kept.

## What it has already said

The balance kept replay whole, and did nothing for the job. A wrong result stood for good, a wrong command ran, and an extra crossing
took the number of a right one, so that its job hung. Semantics 3 adds two things.

**What cannot be undone waits for a second worker.** A copy holds a cell's end, its failure and its commands, and claims their marks
at its lane's leader. They leave once another worker has claimed the same, or the copy's digests are agreed through their epoch. After
250 ms for a command and 500 ms for the others they leave anyway, and at once if the twin is that far behind, but never while the
shard's copies are known to differ. Commands also stop waiting for a twin that is [often late](bugs/a-slow-twin-cost-every-short-window.md). A twin that is on the path of commands is not fed in batches: with batches, one closed loop took 10 ms an iteration and not 2.

| Option | Why not |
|---|---|
| Wait until the epoch is verified | Adds 50 ms and more to each command, and a busy neighbour in the shard would hold it up |
| The agent waits for both copies' commands | It cannot know of a dispute, so a command that only the wrong copy sends would run after the bound |

**Whatever took effect is audited.** Every reply, command and crossing has a `Sent` record, and the hash of that is its mark. A copy
remembers the marks of its recent blocks. A lane [saves the marks](bugs/a-wrong-reply-went-unreported.md) of the outputs that leave on one copy's word, and once their epoch is verified,
asks a copy that has been compared whether it sent them. It keeps those of stamps too, and asks about them only when their epoch is
unbalanced. A denial goes to the grid, as a fault whose scope is the sender and the destination. Both are marked, which `status` and `verify` show.
A wrong crossing or command also ends its sender, whose stream or outcome is now false. If the crossing was for the grid, the grid
ends the part itself, since the cell's own last crossing may be dropped as a repeat.

| Option | Why not |
|---|---|
| Add replies and commands to the epoch's sum | A relay takes only some of them, and some twice, so its sum is not that of the agreed copies. A sum also names no job. |
| Blame every stamp of an unbalanced epoch | One flipped bit would end every job that sent anything in those 10 ms |
| Blame what no twin has repeated | A lost message or a slow twin would end sound jobs |

A worker's word that its crossings are stamped now counts only as far as its digests are agreed. Otherwise a copy that left one out could settle the epoch before the right one came.

## Letting everything wait

At first this lost. We held [every reply and crossing](experiments/all-wait-for-the-twin.patch) for the twin, up to 250 ms. This is `corvane --scale 0.1` without its events, on four cores
of a busy machine, one run each. The slow worker adds 200 ms to all that it sends, and each of the three had a turn.

| What waits | Cores | Route p99, ms | The same with a slow worker |
|---|---|---|---|
| Nothing, and nothing is audited | 2.1 | 11 | 17 to 32 |
| Ends, failures and commands | 2.3 | 16 | 27 to 38 |
| Everything | 2.7 | 19 | 463 to 832 |

It carries that load, but each hop of a route waits for the slow worker, whose lag is just under the bound. A bound that fits into a route's 50 ms would
run out before the leader can see a dispute, so a wrong copy's extra message would pass anyway.

What works is to keep the long bound, and to wait only for a twin that keeps up. [That is now the rule](bugs/a-wrong-reply-takes-effect-first.md).
