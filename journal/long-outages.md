# A lane that is down for long

## Problem

No epoch settles, and none is chained, without every lane. Much was kept until one of those happened, and each bound on it stopped the jobs of sound lanes.

## Rule

A **stall** is an epoch that has waited 3 s of logical time to settle. Everybody sees it in the markers (`gate.Stall`). In a stall, what is kept only for the missing lane is forgotten, or goes to the disk. Outside one, nothing has changed.

| Kept until settled or chained | In a stall |
|---|---|
| A crossing's body, for checkpoints | Forgotten once stamped, past 8 MiB in a shard. The sum of each epoch's terms goes to the disk, so copies can still compare any checkpoint. |
| Its mark, as a second voice | Forgotten once stamped. A leader that has only one copy's word asks the crossing's lane, whose ledger knows each stream's last number. |
| A gate's streams | Forgotten after an idle second |
| The grid's decisions, for lanes that lack them | On the disk, but for the last few epochs. Jobs are refused only if the disk has no room, or no lane runs them. |
| What a start is charged | Released once the lanes that are up have verified it |
| A cell's memory, until its epoch ends | It [leaves within the epoch](bugs/a-dead-lane-kept-a-workers-memory.md). |
| Digests and balances, in each segment | [Left out](bugs/a-dead-lane-filled-the-sound-lanes-disks.md) |

## Options

| Option | Why not |
|---|---|
| Settle between pairs of lanes, in the seals | The one rule that would also keep checkpoints whole. But a recovery finds lost stamps by a sum over all lanes, which says nothing of a pair. It would have to cut more, or trust what it cannot check. |
| Keep all crossings on the disk | Each checkpoint would hold the whole stall: 10 GB after an hour at 3 MB a second. |
| Keep the marks on the disk | A new leader would be sent an hour of them, and keep a ballot for each. |
| Forget stamped crossings at any time | A steady sender of over 64 MiB would never have a checkpoint. In a stall the control lane asks for none anyway. |

## What still grows

- Each replica's ledger has 40 bytes for each unchained epoch, which is 14 MB an hour at 10 ms. After a million epochs, about three hours, epochs last half a second.
- A ledger remembers each cell that has sent to its lane in the stall, and each archived segment repeats those. So with many short jobs, the archive still grows with the square of the time (`TestABaseDoesNotGrowWithTheJobsThatHaveEndedInAStall`). A restore could read them from the entries, as it does the balances. But if some of those were lost, it would stamp a crossing twice.
- An array or schedule starts no more members while 32 of its owner's have started in the stall, and still run. That is a replayed rule.
- Without lane 0 no epoch ends, so a cell's open block grows with its messages, until it is out of fuel and they are refused.

## Test

`TestALongOutageCostsLittleMemoryAndDisk` weighs every actor and disk of a simulated cluster while a data lane, or lane 0, is down. It then demands all five promises. `-outage` makes it longer, at 4 MB of memory a second.

## Measured

One run each, with six journal nodes and three workers of 1 GiB on three busy cores.

| | A data lane down | Lane 0 down |
|---|---|---|
| For | 350,000 epochs of 1 ms, as many as an hour has at the default | Three minutes |
| Load, each second | 500 messages, 800 calls and 30 new jobs | 10,000 messages |
| Served | All of it, with a median of 2 to 4 ms for a message | Messages for 3 s. The rest waited, and were answered afterwards. |
| A worker's live heap | 9 to 17 MB throughout | 7 to 13 MB |
| That of a journal node with two lanes | From 39 to 125 MB, with its ledgers and the last ten minutes' jobs | 10 to 26 MB |
| Its disk, and the archive | 18 MB more in each 30 s; 5 MB at first, and 8 at last | No growth |

The first run also showed that the lane [returned slowly](bugs/a-lane-that-returned-caught-up-slowly.md).
