# A loss that is accepted in error may leave the best log out

**Open.**

**How it shows.** One disk of three is lost, and one is behind or an old copy. Those two nodes are started with `--accept-loss`, and the third over 20 s later. The cluster
goes on from the log that is behind. The third node then stops, and keeps its log.

**Cause.** That looks just like two lost disks, of which one was replaced, which the manual has always allowed. Waiting for every node would close it, and break those steps.

**Test.** `TestALossThatIsAcceptedInErrorWaitsForTheBestLog` is expected to fail.
