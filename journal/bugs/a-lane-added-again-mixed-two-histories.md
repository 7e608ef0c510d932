# A lane that was added again mixed two histories

**How it showed.** A recovery without the archive gave up a lane that had been added, and the operator added it again. The new lane was never archived: "holds another cluster's journal". `reprise restore` exited 0 with the abandoned lane beside the others' new history, and that cluster could not be replayed.

**Found by.** A tester, on the running system.

**Cause.** A lane's archive forks only in a later era, and a new lane began in era 0. Readers of the archive took whatever segments bore the lane's number.

**Fix.**

- A lane that is added after a recovery has that recovery in its configuration, with nothing kept, and begins in its term. So its archive forks, and a lost node that returns with the old lane is told that it has diverged. Its terms are also no longer below those of a return to the archive, which a second recovery takes for logs that were given up.
- An archive's extent has no segments of an added lane whose first marker does not repeat the control lane's seal. That covers the time before the fork, and archives that are mixed already. Their history ends where the lane was added, and after three minutes that needs `--partial`.

**Test.** `TestALaneThatIsAddedAgainIsNotTheOneThatWasGivenUp` fails without either part.

**Cost.** Opening an archive searches two lanes' segments for each lane that was added.

**After an earlier release's recovery.** Those left no record in the topology, so the new lane began in the old one's era, and was never archived. That showed on real nodes with the folders of ed40cd2.
Now an added lane forks at its first segment in any era, if the archive's control lane has this lane's seal and not that of the segment which it holds. That also mends a lane that an earlier release has added again.
`TestALaneThatIsAddedAgainInTheSameEraIsArchived` shows it. `Fork` has a new field, since the first attempt wrote an empty object, which reads as damage.

**Rejected.** Beginning such a lane in the era of the control lane's leader. Replicas of an earlier release would not, and be told that they had diverged.
