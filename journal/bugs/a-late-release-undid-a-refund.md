# A late release undid an earlier refund

**How it showed.** The journal stood still for 4 s of a job's window, and those were refunded. The job let go 12 s into the window, while its workers were paused. It paid 12 s. Without that pause it paid 8 s.

**Found by.** A tester of the fix for [a job that had let go](a-job-that-had-let-go-paid-for-a-stall.md), on the running system.

**Cause.** A release that came late was taken to owe all the time from the window's start to its date. That kept time since the date from being refunded twice, but charged earlier lost time again.

**Fix.** In semantics 3, a payment remembers the stretches of its window that were refunded. A late release refunds the time since its date, less those stretches.
An agent's report of a window that was held up now says when that time ended.

A cell's late answer to a fault had the same flaw: its receipt said what was still to pay, so a lapse that was refunded meanwhile was charged again.
A receipt now says for how long the window had run, and both requests use one sum.

**What failed.** The first fix remembered only when a payment was last refunded. With one refund before the release and another while that was held up, the job still paid 8 s for 6.

**Tests.** `TestALateReleaseKeepsAnEarlierRefund`, `TestALateReleaseKeepsARefundFromBeforeItAndOneFromAfterIt`, `TestALateReleaseIsExactAfterVeryManyRefunds`, `TestALateAnswerToAFaultKeepsARefundThatCameMeanwhile`.
With the first fix, the job above paid 7.96 s on real processes.

**Cost.** 16 bytes of memory for each window and bill, and about as much for each stretch, in memory and when saved.

**Time was refunded twice.** Under semantics 3 a payment kept its last 32 stretches. If more were refunded while one request was held up, the first of them were refunded again.
No state of a fixed size avoids that, since the grid learns the date only from that request. From semantics 4 a payment keeps every stretch, and those beyond 32 are charged to the owner's room.
A bill with that many is settled at once. `TestNoTimeIsRefundedTwiceHoweverLongARequestIsHeldUp` has 50.

**Whether `whatif` can miss a refund.** Some refunds have no record, and `whatif` compares only records. But a refund follows from a job's windows, its requests and the agents' reports, and never from whether a fault was raised.
So it can differ only for a job whose records differ too. `TestDeletingAFaultChangesNoOutsider` now compares what each project has used in every epoch, with and without each fault.
