# A loaded grid differed from the one that saved it

Independent testers (models) saw replays diverge in two ways. A loaded service forgot its callers of lower ids. And the gap before a window read the next 10 ms, which no checkpoint keeps.

Callers are now linked after all jobs are loaded, and from semantics 5 a gap begins after those 10 ms. `replay.PastGrid` is meant to follow journals that have already diverged. `TestALoadedServiceKnowsItsCallersOfLowerIDs` covers the callers; the gap and `PastGrid` have no test of their own.
