# A recovery that was repeated with a better disk stopped the empty nodes

**How it showed.** An operator accepted a loss from a stale survivor, then found a better disk, and repeated the steps with it. The nodes that filled from it stopped, said that the lane had gone on without
their entries, and asked for an empty folder. With one they stopped again. In one run that left no majority.

**Found by.** A tester, on the running system.

**Cause.** The plan took the latest topology, which was the archive's, and that recorded what the first recovery had kept. The better log went on past that. So each replica that
took up those entries looked like a lost node that had returned. The second plan could also have the first one's term, so that clients and workers could not tell the two apart.

**Fix.** A plan drops the record of a recovery whose given-up entries it keeps, and takes an era past that recovery's and its leaders'.

**Test.** `TestARepeatedRecoveryCondemnsNothingThatItKeeps`. On real nodes, the steps above failed four times of four before, and passed three of three after.

**Cost.** None known.
