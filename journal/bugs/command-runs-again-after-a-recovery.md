# A command could run again after a recovery or a restore

**How it showed.** The journal goes back to before a command ran. Its job booked and sent it again, and the log showed only the second run.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** Only the journal knows what was announced, and `--accept-loss` or a restore gives up its end.

**Fix.** The control lane goes on with a `Loss` input, which is written with the new log. The grid logs a fault that lists every live job with a part in a lane that was set back. It terminates
such a job as soon as it holds a window, before any agent hears of that. A job that uses no device goes on.

A lane is set back if it was cut, or no majority holds what one of its replicas knew to be committed. The control lane, a restore and a return to the archive set every job back.
So does a recovery in which no lane shows a loss, because disks that all went back to one moment look sound.

The released rules have no such input, and are frozen. So a recovery or a restore of a cluster that still has them puts semantics 3 in force, in the same entry. Earlier epochs replay as before.

**Test.** `TestACommandOfAStretchThatWasLostDoesNotRunAgain` and the grid's `recovery.txt` show what the input does. `TestARecoveryTellsTheGridWhatItHasSetBack` and `TestARestoreTellsTheGridThatAllIsSetBack` show that it is written.
The audit's `TestNoCommandRunsTwiceThroughALoss` counts commands at a device. `TestBeforeSemantics3NoCommandRunsTwiceThroughALoss` does so for a cluster with the released rules.
`TestTheTrialOfALossNoticesACommandThatRunsAgain` shows that they would see a repeat: it takes a whole folder back, and tells no node.

**Cost.** Those jobs lose their bookings, however far away, and must be submitted again. That is their owners' choice, and is logged as a new job. So is a submission that was lost, and that its client repeats.

A cluster that had the released rules cannot go back to its release after a recovery, but from the copies of its folders or a restore of its earlier archive. Workers and agents of that release stop, and say that they must be upgraded.

| Rejected | Why |
|---|---|
| Only telling the job, under `on_fault = retry` | That is the default, and a program cannot know which of its next commands have run. |
| Sparing windows that lie after the recovery | In the lost stretch they may have moved, or the job may have booked others for the same work. |
| Cancelling jobs under the released rules | A job may hold no window at the cut and book one later, so every job would have to go. |
| Agents as witnesses | They keep nothing on disk, and a restore may have other agents. |
