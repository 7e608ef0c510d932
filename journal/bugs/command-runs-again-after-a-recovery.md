# A command could run again after a recovery or a restore

**Fixed from semantics 3. Open before it,** since the released rules have no input that could say so.

**How it showed.** The journal goes back to before a command ran. Its job booked and sent it again, and the log showed only the second run.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** Only the journal knows what was announced, and `--accept-loss` or a restore gives up its end.

**Fix.** The control lane goes on with a `Loss` input, which is written with the new log. The grid logs a fault that lists every live job with a part in a lane that was set back. It terminates
such a job as soon as it holds a window, before any agent hears of that. A job that uses no device goes on.

A lane is set back if it was cut, or no majority holds what one of its replicas knew to be committed. The control lane, a restore and a return to the archive set every job back.
So does a recovery in which no lane shows a loss, because disks that all went back to one moment look sound.

**Test.** `TestACommandOfAStretchThatWasLostDoesNotRunAgain` and the grid's `recovery.txt` show what the input does. `TestARecoveryTellsTheGridWhatItHasSetBack` and `TestARestoreTellsTheGridThatAllIsSetBack` show that it is written.
The audit's `TestNoCommandRunsTwiceThroughALoss` counts commands at a device. `TestBeforeSemantics3NoCommandRunsTwiceThroughALoss` is expected to fail.

**Cost.** Those jobs lose their bookings, however far away, and must be submitted again. That is their owners' choice, and is logged as a new job. So is a submission that was lost, and that its client repeats.

| Rejected | Why |
|---|---|
| Only telling the job, under `on_fault = retry` | That is the default, and a program cannot know which of its next commands have run. |
| Sparing windows that lie after the recovery | In the lost stretch they may have moved, or the job may have booked others for the same work. |
| Agents as witnesses | They keep nothing on disk, and a restore may have other agents. |
