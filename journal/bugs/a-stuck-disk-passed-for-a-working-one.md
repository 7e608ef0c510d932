# A replica that could not write was worse than a dead one

**How it showed.** Beside one failed or hung disk, a sound majority stopped serving in three ways. After a power cut, the others waited for entries that it had only in memory. With a dead node too, the leader could not restart.
And a leader that had lost two links kept the lead, since the sick replica answered its heartbeats.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Only silence counted as a failure.

**Fix.** Every message says whether a write has waited for a second. Such a replica serves copies from memory. It need not save an absence or a deposition's term, if a majority has, since its next run finds those there.
A leader that reaches too few sound disks hands over to a follower that reaches enough, and the lead does not return until it does.

**Tests.** `stuck_test.go`. The guard's model lets replicas leave a term in memory only, and loses a promise if that counts as saved. It does not cover the rule for absences.

**Cost.** While a voter's disk is full or stuck, the others probe each other up to ten times a second.
