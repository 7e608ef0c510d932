# A cancelled job never ended on full disks

**How it showed.** A data lane's leader was away for a second as a job was cancelled. The job stayed `cancelling`.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** A full lane takes a cancelled job's last crossings only after news of the cancellation, which was sent once.

**Fix.** The leader of a full lane also asks the grid, every 2 s, whether any job is cancelling. That allows each leader what one cancellation would, so a job that cannot end does not drain the reserve.

**Test.** `TestJobsCanBeCancelledOnFullDisks`, with the news lost.

**Cost.** One more kind of question to the grid, which an earlier release answers with no.
