# Stale word of the lanes called a job running

**How it showed.** On an [overloaded machine](six-tests-failed-in-one-busy-run.md), `status` said that a job in a dead lane was `starting`, and `jobs` that it was `running`.

**Cause.** A gateway asks the control leader which lanes are silent. If the question timed out, or another caller was asking, it used the last answer, however old. So no news counted as good news.

**Fix.** Callers share one question and wait for it. Without an answer, a job is called running only if its first epoch has its hash, which every lane must have begun.

**Limit.** The leader needs a moment to notice a lane's silence, and its word is used for half a second. A job that is admitted just then reads `running` for that long.

**Test.** `TestWithoutWordOfItsLanesOnlyAJobThatIsKnownToHaveBegunIsCalledRunning`
