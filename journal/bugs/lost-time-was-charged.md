# Time that a fault took was charged to the quota

**How it showed.** A device was down for 10 s of a 20 s window while the workers were paused, and the project paid 19.95 s. In another run an agent was dead for 4 s, and the open window paid for those too.

**Found by.** A tester, on the running system.

**Cause.** Quotas never see a fault, so a window is refunded when its cell keeps it or gives it up. That refund began when the request arrived, however late.
An agent's start made good the windows that had ended since it last spoke, but not one that was still open.

**Fix.** From semantics 3 (`RefundsFromTheFault`), a notice says what each open window owes for its time before the fault, as the agent dates it. The cell hands that back with the ids of its revoked windows,
or if it is terminated, for all of them. The grid refunds the rest. The refund still follows from a request, so it is the same if the fault is left out.

The request may come after the windows have ended. So the grid keeps a *bill* for each paid window that is over, and every refund for a window comes out of that one bill.
Once a part has 32, the grid asks its cell which it may forget. The answer comes behind any request for a refund, however long the stall.

An agent now speaks for an open window about once a second, and its successor's start refunds from there.

Refunding at the revocation would have been shorter, but quotas would then depend on faults.

**What failed.** At first the grid kept nothing, and the notice had a receipt with each window's whole payment. A notice must fit in a message, so windows past the first 256 had none, nor had a terminated job's other windows.
And a receipt could not know of a refund that came after it, so time that an agent's restart also took was refunded twice.

**Tests.** `internal/lab/calendar/refunds_test.go`, `internal/core/grid/testdata/receipts.txt`, `TestACellSettlesNoWindowThatMayYetBeStarved` and `TestAnAgentSpeaksForAnOpenWindowAboutOnceASecond`.
On real processes, with all workers paused for 30 s: 1,500 revoked windows were charged nothing, through a change of leader. A terminated job with two windows, whose agent also restarted, was charged 5.9 s for about 6 s of use.

**Cost.** A bill takes 96 bytes of its owner's room. One decision and one request for every 32 paid windows, or more. A window that its agent never closes, as after a restart, keeps the part's later bills for 11 minutes, and then until their count has doubled. One control input a second from each agent that has a long window open.

**Limit.** A restart refunds up to about a second more than was lost.
