# Two replicas with conflicting tails waited beside a full disk

**How it showed.** After a power cut the best log was on a full disk, and both other logs ended in uncommitted entries that it lacked. They said "catching up with its peers" for good.
That takes several elections in a row in which nothing commits.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** [Copying](sick-disk-held-a-majority.md) only extended a log, for fear of removing an entry that some leader counts as acknowledged.

**Fix.** A replica copies from its commit index on, and lets Raft replace its tail, if the sender's log ends in a later term than its own.

| Danger | Why it cannot happen |
|---|---|
| The tail has helped to commit an entry, or still can | An acknowledgement counts only for an entry of its own term, so that commit is in a term no later than the tail's last. Every leader of a later term has the entry, and the sender's log is the beginning of such a leader's. |
| The sender has come back with an old disk since its report | Each piece names the last term on the disk that it was read from. |
| A leader remembers how far the old tail matched, and its heartbeat commits the new one | A replica that has heard a leader in its term moves to the next term first. Leaders forget what an earlier run matched. |
| It stops halfway | It is then where a leader's repair would have left it. It votes by its floor until it has reached that. |

**Tests.** `TestSoundReplicasGoOnAlthoughBothTailsConflict`, `TestATailThatIsLongerThanTheBestIsReplacedToo`, `TestATailGivesWayOnlyToALogThatEndsInALaterTerm`,
`TestALeaderThatKnewTheOldTailCommitsNothingOfTheNew`.

**Cost.** One more field in `Repair`, so the sick node must run this release.
