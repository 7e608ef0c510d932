# A loaded grid differed from the one that saved it

Independent testers (models) saw replays diverge in two ways. A loaded service forgot its callers of lower ids. And the gap before a window read the next 10 ms, which no checkpoint keeps.

Callers are now linked after all jobs are loaded, and from semantics 5 a gap begins after those 10 ms. `TestALoadedServiceKnowsItsCallersOfLowerIDs` covers the callers, and `grid/reload_test.go` both bugs.

A journal that 6b0dee3a has written amiss keeps its hashes. Where the grid's digest differs, `replay.PastGrid` tries the epoch again as if the grid had been loaded, or had not. `whatif` follows the same loadings, since it blamed the fault for the difference.
The switch to semantics 5 tells callers that still wait. `TestAHistoryThatALoadedGridWroteAmissReplays` covers these for a forgotten caller.
