# Resumed nodes came by moves

**How it showed.** While a replica and the workers were down, a lane moved onto a resumed node and grew onto a spare, twice over. After a power cut, those that had been down and two old disks served without the acknowledged jobs. The last release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Growth waited only until the return of the node that it added was known. A move does not wait, so that nothing holds up a repair.

**Fix.** Growth waits for the return of every node that the lane is to have.

**Test.** `TestGrowthWaitsAlsoForTheReturnOfANodeThatCameByAMove`.

**Cost.** A lane with a once-drained replica does not grow while a journal node, or two workers, have been down since before its return.
