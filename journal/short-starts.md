# Starting a job without its program

## Problem

Every start carried its program, 12 to 15 KB for the benchmark's, through a data lane. At ten times `corvane` an outage's replacements
filled the lanes, so the control lane admitted only 64 requests an epoch ([scale](scale.md#starts-carry-their-program-7-10)). 30,000 tiny jobs wrote 730 MB
to each journal node before their clock ran. But one job must still replay, export and recover without reading the others.

## Options

| Option | Fault |
|---|---|
| A new kind of input, once for each lane | Every shard's feed, the index, the archive and the restore would each have to learn of it. A tape would need a search by hash. |
| Workers fetch programs by hash from the grid | A cell would wait for a node outside its lane, and the grid forgets a program after ten minutes. |
| Programs in each shard's checkpoint, for ever | Checkpoints would grow with every program that was ever shared, unless the grid also told shards to forget. |
| Once for each shard between two checkpoints; later starts name that start | Chosen. It repeats a program 16 times in a lane every 30 s. |

We built only the last. A copy restores from a checkpoint and reads all that follows for its shard, so it has always seen the start that is named.
No checkpoint, feed or index changed. A job's replay reads one more epoch of one more tape, and puts the program back into its own start. So an
evidence file is as it was, and names no other job.

A program that has been submitted only once, for one part, is not kept. Otherwise a flood of distinct programs would sit in every shard until the next checkpoint.

## What nearly broke

The grid logs a checksum of each cell's decisions, and the containment tests compare those by job. Which start brings a program depends on
other jobs, and with crossings derived afresh, on whether one of them was refused. So the checksum now covers a start without its program. The program's hash stands in.

A replay cuts a shard into slices, and a slice may not run the cell that brought the program. Such starts go to every slice of the shard.
A short start whose program was not seen is an error, and never a different result.

## Result

A start of a 15 KB program with no arguments takes under 100 bytes, which `TestProgramReachesEachShardOnceBetweenCheckpoints` holds it to. The job's own spec comes on top.
`tiny-jobs` at half scale, 15,000 live jobs, left 203 MB of log on a journal node after the whole run, with its results and checkpoints.

The limit is now 256 requests an epoch. Lanes no longer set it; the grid does. Ending 256 jobs, admitting their replacements and
booking six windows for each takes the grid 12 ms, which is a whole epoch. So an outage that ends 6,800 jobs takes about 300 ms to replace them all.
