# Every replica uploaded the backlog

- **Found by.** An independent tester (a model), at 400 nodes and on one machine.
- **Showed.** After the store had been away for 35 s, the archive never caught up, though its link had twice the room that it needed. A restore lost 64 s.
- **Cause.** A replica's turn came 15 s after the segment's own time, so an old segment was everybody's at once.
- **Fix.** Each replica tells the others a count that grows as its upload's bytes travel, and whether it is resting after a failure. Another stands in after 15 s without progress, or at once for one that is down, failing or behind. Turns begin again after an outage.
  Segments are not read back for release while a backlog waits, unless the disk is short.
- **What would not do.** Trusting any replica that answers waits for ever for one that never uploads. Counting finished objects misses progress within a large one.
- **The first fix had a hole,** which a second tester found within the hour. It let any progress keep a turn for a minute, so a first replica with a slow link of its own held the archive back without bound. Nothing but a try tells a slow link from a slow store.
  So once the archive has lost 8 s of ground, the next replica races for one segment. If it wins, it goes on. If not, it rests for a minute, so a slow store gets few segments twice.
- **Test.** `TestAReplicaStandsInOnlyForOneThatMakesNoProgress`, `TestAReplicaThatLosesGroundKeepsItsTurnOnlyIfTheNextIsNoQuicker`.
- **Left.** Each replica still reads a segment back before it lets it go, since none knows that its copy is not the last. So a store sends what it takes once more than there are replicas. Nodes of earlier releases still upload old segments.
