# A loss that was accepted in error could leave the best log out

**How it showed.** One disk of three is lost, and one is behind or an old copy. Those two nodes were started with `--accept-loss`, and the third over 20 s later. The cluster
went on from the log that was behind.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** That looks just like two lost disks, so the plan did without a silent node after 20 s. It did the same beside a majority of logs, though one of those may be an old copy.

**Fix.** No time writes a node off. The plan waits for every journal node in the topology or the configuration, unless some node was started with `--lost` and its name.

**Test.** `TestALossThatIsAcceptedInErrorWaitsForTheBestLog`; `TestNoOrderOfStartingLetsEmptyNodesDecide` for every set of started nodes; `TestOnlyTheOperatorWritesANodeOff`.

**Cost.** The released steps, which started only a majority, now wait and say for whom.
