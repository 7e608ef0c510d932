# One researcher took all of a lane's sessions

**How it showed.** After one researcher had opened a million sessions to 49 jobs, the lane refused everyone's new sessions for ten minutes.

**Found by.** An independent tester (a model).

**Cause.** The lane's streams were shared out by job, and a researcher can make any number of jobs.

**Fix.** An offer names its sender, and the leader lets one sender's new streams of ten minutes take 15 in 16 of what is left. No stored format changes.

**Test.** `TestOneResearcherLeavesOthersRoomForNewSessions`.

**Limit.** A new leader counts from nothing, so a sender who goes on through several changes of leader in ten minutes can still fill the lane.
