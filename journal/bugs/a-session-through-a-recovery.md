# A Go client that lived through a recovery

**How it showed.** `--accept-loss` can take back epochs whose replies a session has had, and jobs that it knows. The session dropped new replies as repeats. `Logs` and `WatchJobs`
resumed from epochs of another history. A message or a cancel reached the job that had got the id since, and a wait returned that job's result.

**Found by.** A reading of the code. It was then shown against a stand-in for the cluster.

**Cause.** Nothing told the client that history had gone back. To compare epochs is not enough: a cut-off node's are low too, and the cluster's soon catch up.

**Fix.** A session or a stream belongs to the recovery that its first response names in `Reprise-Recovery`, and ends with `ErrRecovered` at a later one. A response comes too late
to stop a message, so requests carry the number too, and a node that knows a later one refuses them.

`Wait`, `Cancel` and `Finish`, and so the commands that use them, go by the last recovery that the client has heard of. After a refusal they go on if the job was submitted
no later than one that the client saw before the recovery. To end them always would fail the waits for jobs that lost nothing.

Nodes of earlier releases name no recovery. There a session ends only if a part's latest number comes again with another epoch.

**Tests.** `TestAClientTakesNoJobForAnotherThatHadItsIDBeforeARecovery`, `TestNoStreamIsResumedAfterARecovery`.

**Cost.** Sessions and streams end even if nothing of theirs was lost. A client's first wait, and an idle client's first message in a session, take one more round trip.

**Not covered.** An id is only a number. A call that begins after the client has heard of the recovery means the job that has it now, and so does a plain `Call`.
