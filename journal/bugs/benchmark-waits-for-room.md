# A benchmark waits for room for ever

**How it showed.** `reprise bench` printed "finishing the jobs" and then nothing, when its jobs held more than the workers had room for.

**Found by.** A tester of the second release.

**Cause.** A submission waits for room with no limit, and the generator finishes the jobs that hold the room only after it has returned.

**Fix.** After 30 s of that, the run ends with the cluster's reason. Of the other callers, `reprise submit` says why it waits, and the
demo and the audit start clusters of their own.

**Test.** `TestASubmissionThatFindsNoRoomEndsTheRun`.
