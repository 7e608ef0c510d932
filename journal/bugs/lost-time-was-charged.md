# Time that a fault took was charged to the quota

**How it showed.** A device was down for 10 s of a 20 s window while the workers were paused, and the project paid 19.95 s. In another run an agent was dead for 4 s, and the open window paid for those too.

**Found by.** A tester, on the running system.

**Cause.** Quotas never see a fault, so a window is refunded when its cell keeps it or gives it up. That refund began when the request arrived, however late.
An agent's start made good the windows that had ended since it last spoke, but not one that was still open.

**Fix.** From semantics 3 (`RefundsFromTheFault`), a notice has a receipt for each paid window: what it had cost, and how much of that was for time before the fault, as the agent dates it.
The cell hands it back, and the grid refunds the rest. The receipt is enough after the grid has forgotten the window. The refund still follows from a request, so it is the same if the fault is left out.

An agent now speaks for an open window about once a second, and its successor's start refunds from there.

Refunding at the revocation would have been shorter, but quotas would then depend on faults.

**Tests.** `internal/lab/calendar/refunds_test.go`, `internal/core/grid/testdata/receipts.txt` and `TestAnAgentSpeaksForAnOpenWindowAboutOnceASecond`. The two runs are now charged 9.8 s and 10.1 s, for 10 s and 11 s of use.

**Cost.** About 50 bytes for each paid window in a notice, and again in its answer. One control input a second from each agent that has a long window open.

**Limits.**
- A restart refunds up to about a second more than was lost.
- A notice has receipts for 256 windows, and up to 1,024 if they start within 3 s. An epoch with over 8 MiB of answers has no more. Other windows are refunded from the request, as before.
  `TestEveryWindowOfALargeNoticeIsRefundedHoweverLateTheCellAnswers` shows it, and is marked as a known bug. Without a bound, a notice could outgrow a message.
- A terminated job's windows that the fault did not revoke are refunded from the request too.
  `TestATerminatedJobsOtherWindowIsRefundedHoweverLateTheCellAnswers` shows that, and is marked as a known bug.
- If a lapse refunds a window whose receipt then comes over 10 s after its end, that time is refunded twice.
  `TestTimeIsRefundedOnceIfAnAgentRestartsBeforeTheCellAnswers` shows it, and is marked too. A lapse may not look at whether a window was revoked, since quotas would then depend on faults.
  So the grid would have to remember each window that a lapse has refunded for as long as a cell can stall. That has not been built.
