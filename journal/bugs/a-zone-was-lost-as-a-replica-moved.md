# A lane stopped if a zone was lost as a replica moved within it

**How it showed.** With three replicas in three zones, one moved to another node of its zone, and that zone died just then. The other two could decide nothing.

**Found by.** Reading, and then a test in simulated time.

**Cause.** The successor was promoted before the old replica left. Four voters need three.

**Fix.** From semantics 7 the two [swap by joint consensus](../swaps.md).

**Tests.** `swap_test.go` in `internal/journal/replica`, and two more moves in `TestALaneStartsAfterAStopAtAnyStepOfAChange`.

**Cost.** A new field in a lane's members. A leader gives up its term if a member restarts during a swap, which lasts about one heartbeat.
