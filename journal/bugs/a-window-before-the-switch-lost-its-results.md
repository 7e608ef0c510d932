# A window that ended just before semantics 3 could lose its last results

**How it showed.** Only in a test of the ledger. It needs a cell whose agents its lane did not know, such as one from semantics 1, with windows of two providers, and results that are under way at the switch.

**Found by.** A review of the code.

**Cause.** For ten minutes after the switch, such a cell takes any agent's results. But that ended as soon as one agent was named to it, and the grid names only those of windows that are still held.

**Fix.** It takes any agent's results for all of the ten minutes.

**Test.** `TestAWindowThatEndedBeforeTheSwitchKeepsItsResultsThoughAnotherAgentIsNamed`.

**Cost.** Such a cell is guarded up to ten minutes later.
