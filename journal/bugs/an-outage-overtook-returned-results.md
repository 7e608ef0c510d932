# Results were lost while they were being passed on

**How it showed.** A vendor's job of 200 circuits had returned, and one `check` failed during the 2 s in which its shots were passed on. Over half of the commands were `revoked`, and the session paid for them again.
An isolated device that returned a million shots just before its window's end lost half of them.

**Found by.** An independent tester (a model). By reading, the death of a Python provider lost the results that its agent already had, too.

**Cause.** The agent journaled the outage at once, and a cell fails a revoked window's commands when it hears of that. The pipe told a device to stop although it had returned, and an isolated one is killed soon after such a word. An agent whose provider had died stopped at once.

**Fix.** A result counts from when it was returned, so whatever would end its command waits until it is saved.

- An outage is held back until its windows' answers are saved, or none has been for 3 s in which the grid was heard. It goes sooner if another window of its devices is about to end, which would be charged and get no fault. An independent tester (a model) found both of those conditions missing. Later news of the same devices waits behind it. It keeps its own time, so refunds count from the failure.
- A device that has returned is told to stop only once nobody would hear it.

An agent that is stopped hands over only once its devices have passed on what they have returned. It waits while the journal takes results, for 14 s at most. One whose provider has died [saves them too](a-dead-providers-agent-let-a-command-run-twice.md).

| Rejected | Why |
|---|---|
| The cell keeps a revoked window's commands open until the agent closes it | It changes replayed decisions, so it would help only after `finalize`. Every failure's outcomes would also come later. |
| Report the idle devices first | One outage would be two faults, and a later window on the same device would still pass. |
| Offer the outage just after the last result | They go to different lanes, and large results wait in line. |

**Tests.** `TestAnAgentThatIsStoppedHandsOverOnlyOnceReturnedResultsAreSaved`, `TestResultsThatWereReturnedGoBeforeAnOutage`, `TestAnOutageDoesNotWaitForEverForResults`, `TestAnOutageIsReportedBeforeAnotherWindowPassesUnused`, `TestAnOutageWaitsForResultsThroughAStall`, `TestADeviceThatHasReturnedIsNotStoppedAndAllOfItsLinesAreRead`.

**Cost.** The grid hears of such an outage later, by the time that the results take. If another window is about to end meanwhile, the results that are not yet saved are lost.
