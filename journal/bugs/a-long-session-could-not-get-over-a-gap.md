# A long session could not get over a gap

**How it showed.** A Go session wrote to many short jobs, and was then suspended during a rolling restart. After 213,000 jobs it stalled for 55 s. Past 524,288 it ended with `invalid_argument`, and missed what it was owed.

**Found by.** An independent tester (a model).

**Cause.** To fill a gap from the logs, a session lists the jobs that it has written to, and the gateway looks each one up. No job ever left that list.

**Fix.** A job that has ended before the session's cursor is *spent*. At 4,096 jobs, and whenever they have doubled, the session asks which are, and drops them.

An ended job's services may still reply. So one job stays for each set of live services. It may not be one that called them, so a session that has dropped any says so, and the gateway then looks for the caller as it does for a pushed reply.
An earlier gateway would drop that reply in silence, so jobs with live services are spent only after `finalize`.
Only the caller's own jobs are spent so, or stand for others. An independent tester (a model) saw by reading that the search passes over a job which has been unshared since.

| Option | Verdict |
|---|---|
| Drop a job at `Forget` | Its reply may still be on its way, and `Forget` promises to lose none. |
| Tell of ends on the stream of replies | That node does not know whom the session has written to, so each session would get all of its owner's ends. |
| Have the gateway sift the list in bulk | The request and the client's memory would still grow for ever. |

Each response also went through all the logs to say how far they had been read. It now stops at the first that has not moved.

**Tests.** `TestASessionListsNoJobThatHasEndedBeforeItsGap` and `TestASessionThatDropsItsSpentJobsStillHearsTheirServices`.

**Cost.** Three fields in the API, and one call for each 1,024 jobs. A client of an earlier release still lists them all. No job is spent while a lane is down, since the cursor stands still. Once the history of every job that called a service has expired, the logs no longer show that the session hears it.
