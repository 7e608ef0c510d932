# Slow commits were never acknowledged

**How it showed.** With syncs of 1.1 s, every request took effect, and was refused after 20 s for lack of a majority.

**Found by.** A tester of the second release.

**Cause.** A request ended after 1 s without an answer, and only answers to open requests counted as signs of life.

**Fix.** A request, or a question to the grid, goes on for up to 10 s while some node says itself that it leads. A leader without a majority
steps down within about half a second, and its word counts for as long, so a node that is cut off still refuses in about a second.

**Test.** `TestARequestWaitsForASlowCommitWhileItsLaneHasALeader`.

**Cost.** A lane that has a leader and commits nothing refuses after 10 s, as too slow, where it took 1 s.
