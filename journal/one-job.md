# One job, at any age

## Problem

A job's replay was fast only while the job was young and short. Four things made it cost more than the job's own work. Times below are from a machine that other work kept busy.

| Cause | Measured with the first release |
|---|---|
| The archive dropped what other jobs sent it | 22 to 24 s for a linked job of a minute from under `corvane` |
| Its tape had a marker for every epoch, and each segment had to be asked about it | 260 million markers for a month on a busy cluster |
| A search read every block | 28 s for `why --name`, and 5.6 s for `logs --kind`, in 10 million messages |
| The debugger ran everything since the checkpoint, under observation | 8 to 11 s in that job |

The last two rows are from a build shortly after that release, with the same debugger.

## The archive

| Option | Cost |
|---|---|
| Derive only the job's causal past | In 30 s of `corvane`, the median linked job has 376 inputs, and its past 231,570 of the grid's 1,589,278: a service, and every other caller of it ([count](experiments/causal-past)). That is seven times less than the whole grid, and still follows the grid's load. Counted, not built. |
| **Keep what crossed** | The archive of 45 s grew from 856 to 1,128 MB, which includes the contents below. We had expected a sixth. The job replays in 50 to 61 ms. |

Keeping the bytes is not enough, as a job's inputs lie in every 4 MiB frame of its life. A second copy sorted by job would double the archive. Instead each frame is itself sorted by cell, and each input
notes its place, so that entries can be put together again. A job reads one 32 KiB block of a frame. Sorting a whole segment would save more requests, but every reader of the lane would hold 128 MiB.

## Idle epochs

A cell enters only the epochs in which it has an input or a timer. We first meant to send the markers of epochs with an input or a digest, but a timer can fire and leave no record, and its time still
changes the cell. So the tape has the epochs with inputs, and the replay asks for the marker at which the cell's next timer is due.

Summaries have 16 ranges of job ids, which more than 16 old jobs defeat. Each replica now also keeps a table of the segments that hold each cell. It is only a shortcut: until it is built, or after damage, summaries answer.

A month with a wake-up each hour replays in 0.3 s. With one each minute it takes 7 s, **over the 5 s that we wanted**. Each wake-up is then in a segment of its own, and costs 165 µs in opening and decoding its index; no one step is a third of that.
On a busy cluster a segment's list of markers is 25 times as long, so that job would take longer still.

## Searching

| Where to note what a block holds | Why not, or why |
|---|---|
| In the workers' caches | They hold minutes of a large grid, and nothing would vouch for "no match". |
| In an index that journal nodes build from the blocks | They would have to fetch every record that the grid writes. |
| In the last bytes of the SHA-256 | No change of format, but it weakens the hash that evidence rests on. |
| **Beside the digest** | Nine bytes a block. Two copies agree on it, the epoch's hash covers it, and replay checks it. |

It lists kinds and names. Tags and processes would fill any such filter, so `why --tag` still reads every delivery after the one it wants: 2.2 s for five million.

## The distance to a checkpoint

A job took 300,000 messages a second, so nine million lay between two checkpoints. Watching only the last eight epochs, and 32 times more whenever a cause lies earlier, removes the cost of observation but not of running them.
Snapshots kept by the debugger would help only the second question. The cluster now takes a checkpoint early when it has done much work on little state, and `inspect` takes 0.5 to 0.7 s.
**That does not help a busy job in a grid with much state**, where a checkpoint of everything is too dear. That needs checkpoints of single shards, which starts that name an earlier start's program make hard.
