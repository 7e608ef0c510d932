# The last worker outgrew its memory

**How it showed.** Two of three workers were down, while 400 jobs in four lanes sent 100,000 short replies a second. The third worker had 1,024 MiB, and passed 1,365 after about 75 s.

**Found by.** An independent tester (a model).

**Cause.** No reply passes without a second worker, so the copy keeps it. A copy's cells waited once it had 32 MiB on its way, but a worker has 16 copies for each lane, and nothing bounded their sum. The worker's one budget counted only a reply's packed bytes, about 15 for a short one, which holds about 230.

**Fix.** Each kept reply takes a place in the worker's budget, of the most that no disk can take of it: 416 bytes. The places get a tenth of the worker's memory. Beyond that, a copy first lets go of the replies that its leader has, and then its cells with anything on its way wait. A copy with under 1/256 of the places never waits for that, so a lane that is down holds up no other.

Counting the places with the bodies that the worker keeps was simpler. But that sum decides what goes to the disk, and a place cannot go there.

**Tests.** `TestALoneWorkersRepliesStayWithinItsMemory` measures the heap: without the fix, 720 to 799 MiB for a worker of 256. `TestACrowdedWorkerKeepsNoReplyThatItsLeaderHas`. On real processes the worker now stays at 740 MiB through four minutes of that outage.

**Cost.** One atomic addition for each reply. A worker of 1 GiB keeps about 250,000 replies for a next leader, and a client that needs older ones gets them from the log.
