# One cell's checkpoint takes every worker down

**How it showed.** A cell whose state broke a bound of the loader panicked every worker as it was saved. A checkpoint that a development build
had written made every worker exit as it was loaded. Both came back at each restart.

**Found by.** A tester of the second release.

**Cause.** Every copy of a shard meets the same state, and any failure ended the process, so the shard moved on to the next worker and ended that.

**Fix.** The failure stops one shard at most, and `reprise cluster` names it. No job is ended, since no rule says so.

| If | Then |
|---|---|
| A state is saved that could not be loaded | The copies compare it, and keep none. The cell stays in memory. |
| A checkpoint cannot be loaded | The copy asks for the one before, and so on. If the log no longer goes back that far, it tries the latest again every 5 s. |
| A copy panics, on any thread | All its cells are thrown away, and it starts from a checkpoint after 5 s. In the simulator a panic still shows. |

At first a panic that lasted was soon reported as a start that stood still, with a wrong cause. The panic now comes first.

These stops stay: a checkpoint or a log of a later format; a feed whose markers are out of order or malformed; an entry that the ledger
refuses; and a worker's input that a lane calls invalid. No job's input reaches them. The VM's own panics are errors of the job, by rule.
A panic in the grid is treated like one in a shard, so its journal node keeps its lanes. No input is known to cause one.

**Tests.** `TestACopyGoesBackFromCheckpointsThatItCannotLoad`, `TestACopyWithNothingToGoBackToWaitsAndSaysSo`,
`TestACheckpointOfALaterReleaseStillStopsTheNode`, `TestACheckpointThatCouldNotBeLoadedIsNotUploaded`, `TestAPanicStopsItsShardAndNotTheWorker`,
`TestAPanicInTheGridIsNamedAndItsNodeGoesOn`.

**Cost.** While a shard waits, so do the hash chain and its other jobs. While every grid waits, no epoch begins.
