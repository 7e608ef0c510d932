# A foreign agent's results reached old parts

**How it showed.** A lane saved anyone's results for a part of semantics 1, and for any part once 32,768 others had started.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** It kept the agents of only its latest cells, and passed all others.

**Fix.** From semantics 3 it keeps them until the job has ended, and refuses results for a cell that it does not know. The grid names every window's agent at the switch.

**Tests.** `TestOnlyAgentsThatWereNamedToACellMayGiveItResults`, `TestResultsFromBeforeEveryCellWasGuardedHaveTimeToArrive`.

**Cost.** The old gap stays open for ten minutes after the switch, for results under way. Results for a job that ended over 32,768 device users ago are dropped, with a warning at the agent.
