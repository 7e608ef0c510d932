# A job that had let go of its window paid for a stall

**How it showed.** All workers were paused for 25 s. In that time a job ended, 3 s into a window of 12 s, and a second later its device failed. It was charged all 12 s.
A job that was cancelled, or released a window that was still open after the stall, paid for the stall too.

**Found by.** A tester of the fix for [lost time](lost-time-was-charged.md), on the running system.

**Cause.** A release was refunded from when it reached the grid. A fault's refund needs the cell's answer, which never comes from one that has ended, and finds no window behind a release.

**Fix.** From semantics 3 (`RefundsFromTheRelease`), a cell dates its releases and forfeits. If one takes a second or more to reach the grid, the refund counts from that date, out of the window's payment or its bill.
It follows from the request alone, so it is the same with or without a fault.

**Tests.** `TestAWindowIsChargedOnlyUntilItsJobLetsGoHoweverLateTheGridHears` and `TestACancelledJobIsNotChargedForAStall`.

**Cost.** Ten bytes in each such request and each saved bill. Commands that the agent already had may run during the stall, and their time is then not charged.
