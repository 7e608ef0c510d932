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

With a wake-up each minute, each is in a segment of its own, and a month took 7 to 10 s: 43,200 times a look-up in the map, three reads of the index and a request for the marker, one after another.

| Step | Why |
|---|---|
| Read 32 segments at once | From the archive each read is a request, so waiting matters more than work. A piece is sent only in its turn, and carried bytes are derived only then. |
| Keep each cell's row in the map | The table of cells is 1 MB a segment under `corvane`, and was read whole for 24 bytes |
| Send the marker of each block, and the one before | A block without an input means a timer. The marker before shows that it was not due earlier, so the replay need not ask. Only for segments without inputs, since replicas may differ in these, and a reader that changes replica skips bytes. |
| Read the times of a log's blocks side by side | They were a request each |

On a machine at a load of 30 to 60, the month then replayed in 2.4, 2.6, 5.2 and 7.7 s, against 9.7 s before. Starting a goroutine for each segment was the serial part, so eight light ones now share one:
1.9, 2.1 and 2.2 s, and its log 2.5, 3.4 and 5.2 s, against 14.8. Old and new were not alternated. With a wake-up each hour it takes 0.1 s.

Those are from the nodes' own disks. From an archive in a folder in memory, three days took 0.47 and 0.78 s at a load of 60 and 90, which would make a month **5 to 8 s**. Each segment costs two receipts and three ranges.
Keeping the few digests of such a segment in the map would leave one of each; that is not built. S3 was not timed. A timer that leaves no record still costs a request of its own.

## Searching

| Where to note what a block holds | Why not, or why |
|---|---|
| In the workers' caches | They hold minutes of a large grid, and nothing would vouch for "no match". |
| In an index that journal nodes build from the blocks | They would have to fetch every record that the grid writes. |
| In the last bytes of the SHA-256 | No change of format, but it weakens the hash that evidence rests on. |
| **Beside the digest** | Nine bytes a block. Two copies agree on it, the epoch's hash covers it, and replay checks it. |

It lists kinds and names. Tags and processes would fill any such filter, so `why --tag` fetched and hashed every block after the one it wanted: 2.2 s for five million messages, and 6 s for all ten on a loaded machine.

| Option | Why not, or why |
|---|---|
| The range of tags beside each digest | Changes the hashed format, and does nothing for random tags |
| A Bloom filter of tags in each segment's index | Every replica would pay for every message, and it sees no message inside a job |
| **The cache searches its own blocks** | It checks each against its digest first, so "no match" is as good as the block. Both copies share the work, in up to eight spans. |

Only the last was built. With random tags in ten million messages, sent at 250,000 a second, twelve searches took 0.34 to 0.64 s, including those that found nothing. Blocks that have left the caches are derived, in the same eight spans; that was not timed.

## The distance to a checkpoint

A job took 300,000 messages a second, so nine million lay between two checkpoints. Watching only the last eight epochs, and 32 times more whenever a cause lies earlier, removes the cost of observation but not of running them.
Snapshots kept by the debugger would help only the second question. The cluster now takes a checkpoint early when it has done much work on little state, and `inspect` takes 0.5 to 0.7 s.
**That does not help a busy job in a grid with much state**, where a checkpoint of everything is too dear. That needs checkpoints of single shards, which starts that name an earlier start's program make hard.

Nor does it help a job that is fed faster than it runs. At a million messages a second the workers lag, no checkpoint is asked for until the last is verified, and up to four million messages lay between two.
`why` and `inspect` then took 0.6 to 7.4 s, nearly all of it in the cell. We left that rule alone, since it is what keeps checkpoints from piling on an overloaded cluster.

Inspecting at a record took two replays in turn: one to learn where to stop, and one to stop there. The place is now guessed from the block, and both run at once.

## Without the archive

Damaging every object and restarting the nodes made `reprise replay 1` hang. An idle node had evicted the index of its last closed segment, which is where indexing resumes, so it could index nothing.
And to a reader that looked like a replica that is behind, for which it waits without limit. That index now stays, and a replica whose indexer has stopped says why.

With the archive down, the Go client also retried for ever: each attempt sent progress before it failed, and any response renewed the time for retries. Only one that gets further does now.
