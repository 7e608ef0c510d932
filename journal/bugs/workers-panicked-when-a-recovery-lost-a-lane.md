# Workers panicked when a recovery gave up a lane

**How it showed.** After `add-lane`, a recovery went on from a log that was older. Every worker that had kept its folder panicked with `index out of range`. A second start worked.

**Found by.** A tester, on the running system.

**Cause.** A worker starts from its saved topology. Its router kept a route for each lane that it had ever known, and looked each up in the present topology.

**Fix.** The router drops the routes of lanes that a topology lacks. Agents and gateways have the same router. A journal node that has missed the recovery looked up its running lanes in the same way, and now goes by the topology's.

**Tests.** `TestALaneThatARecoveryGaveUpIsUnknownUntilItIsAddedAgain`, and for the journal node, `TestANodeThatMissedARecoveryStopsIfItHoldsALaneThatWasGivenUp`.

**Cost.** None known.
