# A late release undid an earlier refund

**How it showed.** The journal stood still for 4 s of a job's window, and those were refunded. The job let go 12 s into the window, while its workers were paused. It paid 12 s. Without that pause it paid 8 s.

**Found by.** A tester of the fix for [a job that had let go](a-job-that-had-let-go-paid-for-a-stall.md), on the running system.

**Cause.** A release that came late was taken to owe all the time from the window's start to its date. That kept time since the date from being refunded twice, but charged earlier lost time again.

**Fix.** In semantics 3, a payment remembers when it was last refunded. All the time since both that and the release is refunded in full.

**Test.** `TestALateReleaseKeepsAnEarlierRefund`. On real processes, the job then paid 7.96 s.

**Cost.** Ten bytes in a saved window or bill that has had a refund.

**Open.** If a window had one refund before its release, and another while that was held up, it may still pay for some of the time between the release and the second, up to the amount of the first.
An exact sum needs the time of every refund, which was not tried. `TestALateReleaseKeepsARefundFromBeforeItAndOneFromAfterIt` is expected to fail.
