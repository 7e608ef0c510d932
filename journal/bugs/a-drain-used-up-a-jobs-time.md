# A drained or silent agent used up a job's time

**How it showed.** A list of circuits met a drain of 26 s, with no standby. Its `usage()` was 35 s, for about 9 s of work, although the grid had refunded the wait. With a `max_execution_time`, such a job failed.
So did one of 6 s with a limit of 8, whose agent was paused for 5.

**Found by.** Draining and pausing agents in the middle of lists and sweeps.

**Cause.** The session's clock ran while its window was open and a command was out. A cell cannot tell a long command from a wait.

| Option | Against |
|---|---|
| After 2 s of silence, ask the calendar whether the device is down. This was the first fix. | A device is not down while its drained agent waits for another device's command, nor in the 14 s after its agent has died. Each look was two bookings in the job's log. |
| Tell cells of the grid's refunds | A refund comes by the control lane, and so can come after the last outcome. It cannot hold the limit back during the silence. |
| Give each command its share of the limit, for the agent to enforce | Commands are sent ahead, before that share is known. One that is cut off would state nothing. |
| State the time in the outcome alone | One long command could not be stopped. |
| **The agent states the time as it passes** | One more result for each command of a timed batch |

**Fix.** `run(..., timed=True)` has the agent send `{"device_seconds": s}` ahead of the outcome, and meanwhile at gaps that grow from 0.1 to 1 s. Its stopwatch starts when the command has the device. It leaves out the waits for news, and each gap of over 250 ms between polls, in which the agent stood still.
The session adds the statements up, and has no timer, so a job passes its limit by at most one gap. The looks at the calendar are gone. A cancelled job's usage, which was the length of its windows, is now the last sum in its log.

A session is one text for every cluster, and an unknown option is a run-time error. It could have probed with a refused command, but that logs a rejection in each job. The client cannot say either, since a script's job may have begun before the switch. So in language 6, `dir(run)` lists the parameters.

**Limits.** Before `cluster finalize`, or with an agent that refuses or passes over the option, the session counts as it did at first, waits included. Equipment that works on while its agent is paused goes uncounted.

**Tests.** `test_waiting_for_a_drained_agent_uses_none_of_a_jobs_time`, `test_nor_does_waiting_for_a_silent_one`, `TestATimedCommandStatesItsTimeWithoutTheAgentsPauses`, and for the limits, `test_a_jobs_time_is_kept_*`.
