# A worker that was later still was never called late

**How it showed.** A worker that sent everything 400 ms late kept all sixteen copies for the 28 s of the fault, beside seven idle workers. At 200 ms it [was replaced](../late-copies.md). No release replaced either.

**Found by.** A search for why a late worker's copies took 15 to 17 s to leave on [400 machines](../where-the-time-goes.md), where simulated time had 2. Ten workers of one core each ran an eighth to a quarter of `corvane` in one lane, on one crowded machine, and the lane's leader printed each reason for not counting a tick.

**A wrong guess.** We expected the excuse for being busy, since a lane fills its workers to just that line. It was never the reason in the three runs that printed one.

**Cause.** A worker that is catching up is excused, and a copy has caught up only within 30 epochs. So one that trailed by 0.3 s was excused for good, in 280 ticks of 280. At 200 ms, any hiccup of 100 ms began the count again. Only at a second does another rule call a worker slow. In simulated time a copy uses no processor, and the excuse is counted in millicores, so the simulator could not show this.

**Fix.** A worker is excused only for a copy that is moving to it, or that takes over a second to reach where its lane was. With that, the moves began within 2 s at both 400 and 800 ms, in one run each.

| Option | Why not |
|---|---|
| Excuse a worker whose outputs' delay is shrinking | The leader remembers the times of only its latest proposals, so a long delay looks constant. |
| Excuse only copies that are over a second behind | The successor spends its last second in the same state, and is replaced too: 48 new copies in the test, where 16 do. |

**Test.** `TestAWorkerThatStaysHalfASecondBehindIsReplacedOnce`.

**Limits.** The moves then take 5 to 12 s, since each new copy runs through everything since the last checkpoint. That is probably most of the 15 to 17 s, but the 400 were not run again. A one-core worker that catches up also delays the copies that it already ran, and one such run had routes of up to 1 s for four seconds.
