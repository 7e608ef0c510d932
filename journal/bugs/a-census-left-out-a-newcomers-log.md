# A census left out a newcomer's log

**How it showed.** The guard's model lost a commit between four voters and five, both ways, once it allowed two stale disks while there were five. The replicas' simulator then did so too.
Entries lay only with the leader, one follower and the newcomer, which had yet to hear that its promotion was committed. The first two lost their disks. The rest replaced the entries, or, if one of them knew of the promotion, never elected a leader.

**Cause.** A replica that has left or not yet joined cannot stand, so the floor left its log out, on the ground that a sound voter has all that counts. That holds only for a minority of the smaller set.

**Fix.** Every log that is heard counts. The others copy the last entries of one that cannot stand, as they do from a full disk.

**Limit.** If that replica dies between its report and the copy, about 100 ms, the lane may wait for it or for `cluster lost`.

**Test.** `TestACensusCountsTheLogOfANewcomerThatCannotStand`, and a planted bug in the model.
