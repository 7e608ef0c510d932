# A job's tape was garbled when its reader moved to a replica that was behind

**How it showed.** A replica failed inside a large epoch. The next had indexed less, and the reader got 6 of 10 inputs and then "malformed packed data".

**Found by.** A tester of the second release.

**Cause.** A reader resumes by a count of bytes. The second replica wrote timers' markers for its shorter stretch, and they were counted among those to skip.

**Fix.** A request that skips bytes gets no such markers. They only save the reader from asking.

**Test.** `TestASparseTapeSurvivesAChangeOfReplica`.
