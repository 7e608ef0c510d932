# A check took every handler for finished

**How it showed.** On starved cores, `reprise bench` now and then failed checks 2 and 3: a terminated job's count was one less than its logged deliveries, and one process's last telemetry was missing.

**Cause.** A delivery is logged when its step begins. A step that runs out of fuel goes on in a later epoch, and a termination does not wait for it. `at_exit` then logs a tally that the handler had only partly updated.
On starved cores, workers lower cells' pace, so even short steps span epochs. Starvation is not needed: with handlers of 80 ms, the first run on idle cores failed in just that way.

**Verdict.** The check was wrong. The job is ended at once, as the manual says, and nothing is delivered after that.

| Option | Verdict |
|---|---|
| Let the step end first | A step may take 2,000,000,000 fuel, so a job could hold up its own termination. With a bound, the check would still be wrong for longer steps. |
| Have the handler count in one instruction | A step can be stopped before its first. |
| Let a terminated job's count be one short | It would pass any lost delivery. |
| **Demand the exact tally at some point of the last handler** | Chosen |

**Fix.** A part runs one step at a time. So only its last delivery may be unfinished, and only if its telemetry has not come. The part's tally must then equal its log's, less a tail of that handler's updates, in their order.
The same cut could have failed check 1, if it came before the input was counted, or doubled a tally, if it came as a process finished. Both are covered.

**That excused too much at first.** A handler that was skipped, or whose telemetry was lost, leaves the same log. So whenever the excuse is needed, the check now inspects the process at the end of the epoch before the termination, and demands that it is in a step.
The log has no record of a pause, and a flag in the handler would have added work to every measured message.

**Tests.** `TestOnlyTheLastHandlerOfATerminatedPartMayBeUnfinished` and `TestAJobThatIsTerminatedInMidHandlerPassesItsChecks`.
