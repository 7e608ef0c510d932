# Replaying without carried bytes, and without a barrier

Full replay must derive each crossing before the cell that receives it can go on, across any number of workers. The live run
proves that an order exists, so we do not compute one. A stamp without its body blocks only its cell, derived crossings are routed
as they appear, and the grid seals an epoch as soon as the requests stamped in it exist. Hashes are chained behind execution.

## Never hanging

If a cell diverges, a stamp may wait for a crossing that never comes. A timeout cannot tell that from a slow cell. Instead every
task is counted from when it is posted until its worker has nothing left to do, across pipes too. At zero with epochs missing,
nothing can ever happen. A wrong checksum and a wrong hash are handled by doing nothing: the replay comes to rest at the first epoch
that it cannot complete, and only then is the cause looked for. So the report is the same on any number of workers, which it would
not be if the first worker to notice won. The same stations run in a fixed order on one goroutine for the simulator.

To name the record, workers keep the blocks of unverified epochs. Running the cell again afterwards would need no memory, but would
hide exactly the nondeterminism that we are looking for.

## Speed

The target is ten times real time for `corvane` on 32 cores. We measured scale 0.25 (82,000 messages/s), 17 s from a real cluster,
on a 32-core AMD EPYC with about 20 cores busy otherwise:

| Workers | Times real time | CPU seconds |
|---|---|---|
| 1, 4, 8, 16, 32 goroutines | 1.8, 4.1, 4.9, 7.2, 7.8 | 13.3–14.3 |
| 8, 16 processes | 4.8, 4.8 | 23.5, 28.0 |

A second run on 32 goroutines gave 3.6, so the other work matters a good deal. The target is not shown yet.

- Our first figures were over 20, and wrong: the span that we chose was mostly the idle start of the run. A what-if that could not
  find its fault in that span gave it away.
- Cells take 64% of the CPU, the collector 10%, reading 4% and the grid 2%. At 0.8 cores for each logical second here, the full
  load needs about 3.2, so ten times needs every core. The gain has to come from the VM.
- We suspected the chain through the grid, or uneven shards. But 64 and 128 workers were no faster (6.0 and 5.0), and the wide job,
  one cell at this scale, takes 1.7 s to replay alone. That caps the whole at about 11.
- Processes stop gaining at 8, and cost nearly twice the CPU. Each crossing passes two pipes and the parent, and a linked call is
  several in a row. They show that workers share nothing; goroutines are for speed.

## The second containment test

"Derive all crossings afresh; one with no stamp arrives at the next marker" needs to know, when a crossing is sent, whether a stamp
for it lies ahead. Reading all stamps first takes memory that grows with the journal. Instead a cell keeps its stamps until its
digest first differs from the saved one, and loses them all from then on. That needs no look-ahead and keeps each stream in order.

The first version matched a stamp with the oldest waiting crossing of its stream. But a stream goes to a lane, not to a cell, and a
blocked cell lets later stamps pass. Sound cells were taken to have strayed, and the test reported breaches before the fault.
Stamps are now matched by number.

Excuses are computed from requests, links, groups and quotas, forward in time, and never from whether a job changed. Excusing
everyone who ever shared a device would pass anything. For the outage of the run above, test 1 compared 731 jobs and test 2 compared
249, with no breach; 364 and 740 jobs changed with an excuse.
