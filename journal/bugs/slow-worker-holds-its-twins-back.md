# A slow worker that holds all its twins back is not found (open)

**How it shows.** So far only in a model of a lane. A worker is starved of cores but hears its leader in time, and the twin of every copy that lags there
has to wait for it within about two seconds. The worker keeps its copies, and the hashes advance at its pace. `reprise cluster` names the shards once they are 1,000 epochs behind.
On real processes, a worker that ran for 2 ms in 400 under 12 MB/s of crossings was found within 6 s.

**Cause.** A worker is [blamed](../judging-progress.md) only while a twin keeps up. A twin that waits looks like one that runs the same busy job.

**What would fix it.** A copy's report could say that it is waiting for its twin, and the lap could count that as keeping up. Blaming whichever copy
fell behind first needs no new field, but would move busy jobs between machines of unlike speed.

**Test.** `TestASlowWorkerIsFoundThoughItHoldsItsTwinsBack`, which is expected to fail. Stopping the worker ends the delay.
