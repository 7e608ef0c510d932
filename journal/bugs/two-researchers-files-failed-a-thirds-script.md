# The bounds on files failed plain scripts

**How it showed.** Without an archive, two researchers' empty files failed a third's script. With one, a third of 60 parallel submissions of 990 inputs gave up.

**Found by.** An independent tester (a model).

**Cause.** Two could fill all the memory for files. And a claim that outran the pace was `unavailable`, for which a client waits only so long.

**Fix.** Each researcher may take three quarters of what the others have left. The pace answers with `Reprise-No-Room`, so the client waits on.

**Test.** `TestTwoResearchersWhoTakeAllTheyCanLeaveRoomForAThird`, `TestOnlyWhatOutrunsTheArchiveWaits`.

**Cost.** Four who take all that they can still leave each other researcher only a 512th of the memory. `TestFourResearchersWhoTakeAllTheyCanLeaveRoomForAFifth` is marked.
