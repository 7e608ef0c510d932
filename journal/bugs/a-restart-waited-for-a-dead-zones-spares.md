# A restart waited for a dead zone's spares

**How it showed.** A zone with one replica and two other journal nodes was down. Another replica restarted with its disk, and the lane waited for those two, in case it had grown onto them. The last release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The census allowed that the absent voter and the restarted one had changed the members together. But no voter changes until the absence has ended, and an end lies with two of its witnesses or with all other voters.

**Fix.** A census waits for no spare if an absence excuses the silent voters, and one voter has been running.

**Test.** `TestOneReplicaRestartsWhileAZoneWithTwoSparesIsDown`.

**Limit.** If all the voters that are left restart together, they still wait for every silent spare.
