# A stall inside a window was charged

**How it showed.** A job ran commands in a loop, in a window of 20 s, and all workers were down from 2 s to 14 s. The device stood idle for 12 s, the job paid all 20 s, and no fault was logged.

**Found by.** A tester, on the running system.

**Cause.** An agent reported idleness only [when a window closed](long-stall-costs-windows.md), so nobody heard of a wait that had ended.

**Fix.** From semantics 4, whoever can see a stall of a second or more reports it, and the grid logs a fault and refunds it. A payment refunds each stretch once, however many report it.

| What is held up | Who sees it | Told of a simulated stall of 6 s |
|---|---|---|
| The next command | The agent, by the epoch in which the cell sent it | 5.8 s |
| Saving the last outcome | The agent, by the acknowledgement | 5.8 s |
| The cell's reply to a client, who then sends the next command | The grid, by how late the cell's `Paused` comes | 5.5 s |

The agent alone told 0 s of the third, which is how a Python session meets a stall: that command is sent after the stall, and is on time by its epoch.

**Rejected.** One total at the window's close would make fewer faults. But it is lost with the agent, comes days late for a long window, and has no dates by which to avoid a second refund.
A report needs a second of idleness, which bounds their rate. Judging by how far hashes lag would refund every job for one slow shard.

**Limits.** Up to a second of each stall is charged. So is a stall that keeps a client from sending once its device has been idle for a second, since that looks like a slow client.
An agent dates epochs for 18 hours, and refunds no more of one stall.

**Tests.** `TestAStallInsideAWindowIsToldWithItsLength` and `TestAStallThatTheAgentAndTheCellBothReportIsRefundedOnce`.

## Second reading

| On a real cluster | Charged | Faults |
|---|---|---|
| A Python booking of 20 s under `abort_owner`, with all workers stopped for 6 s | 13.5 s | 1 |
| The same, with five stops of 2.5 s | 10.8 s | 5 |
| Three jobs under `abort` that sleep, compute or flood the grid between commands, for 15 s | 15 s each | 0 |

Every job succeeded, since these faults act on no process.

The test that `TestAStallInsideAWindowIsToldWithItsLength` replaced wanted any fault, so the new one is stricter. So are both tests of [the room](../../internal/lab/calendar/room_test.go), which name the one excused job and compare a bystander.
The grid's transcripts changed only by `freed_room` and `expected_end`.

## A late `Paused` refunded time that ran

If only a cell's requests were held up, its commands flowed again after the pause, and the grid still refunded the whole delay. `Paused` alone cannot tell a cell that is behind from a slow way to the grid.

Now the cell also sends `PauseEnded`, dated, at its next command or the window's end. The grid keeps a late pause until then, and refunds only up to the earlier of that date and the arrival of `Paused`.
The cell had no command out in that time. It costs one more request for each pause of a second, a flag in the cell, and a list in the grid that is empty except after a stall. The fault comes only when the pause ends.

**Rejected.** Refunding at once and charging again later would leave a false fault in the log. A word from the agent would race with `Paused`, while one cell's requests keep their order.

**Tests.** The three cases of `TestAStallInsideAWindowIsToldWithItsLength` that hold up requests, and the last steps of `TestAStallThatTheAgentAndTheCellBothReportIsRefundedOnce`.
