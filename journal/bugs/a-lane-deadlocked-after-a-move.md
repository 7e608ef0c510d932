# A lane had no leader for good after it moved

**How it showed.** A lane was moving from one replica to another. The new one was killed just after it had taken the lead, and started again. The lane never had a leader again, though every node was up.
Restarting everything, moving the lane back and `reprise cluster lost` did not help.

**Found by.** A tester, on the running system, in a run with random moves and faults. With a slow disk it showed within six moves, three times out of three.

**Cause.** A leader sends entries, and news of commits, before its own disk has them. So the leaver had a longer log, and knew that its removal was committed. The other had saved neither, and still counted two voters.
It could not win the leaver's vote with a shorter log, and the leaver could not stand. With three voters or more, those that stay are a majority of the old members too.

**Fix.** A replica that is denied a pre-vote takes that peer's commit index, if its own log has the same entry there, and has removed the peer by then. That is in every message already, so the peer may be of any release.

**Test.** `TestALaneOutlivesACrashOfItsLeaderAsALeaverIsRemoved`. On real processes, twenty such moves and kills then passed.

**Cost.** None.
