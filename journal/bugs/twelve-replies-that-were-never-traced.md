# Twelve replies that were never traced

**How it showed.** Before the second release, [`corvane` on one core](../replies.md) missed four replies, and [an audit](../independent-check.md) passed with eight lost. Neither run's history was kept, so we repeated each set-up as nearly as we could.

**Found by.** The project's own checks.

**The four were most likely a real loss.** `corvane` ×0.3 ran for 20 s on one core. The third release missed 302 replies. All were in the logs and owed to Go sessions, and 262 were of jobs that
[had been forgotten](forgetting-a-job-lost-its-replies.md). The second release's `Forget` has the same flaw. With the fix, none was missing, though routes waited 109 s; only one session had to read the logs in that run.

**The eight did not come again.** The audit then counted lost replies without judging them, so they may have been announced. We injected `forget-wiped` and `restart-all` twice each, and `forget-rolled-back` and `wipe-workers` once, on one core.
The second release lost no reply of 29,316 inputs (seed 12382078), and the build with the gate none of 37,535 (487598744). In each, some came over 40 s late. The audit never calls `Forget`.
Its build could lose replies [with all their holders](replies-lost-with-their-holders.md) and [in the Go session](replies-that-a-go-session-dropped.md). Both are fixed, and which of them it met cannot be known.

**Tests.** A reply that goes missing in silence fails either tool: `TestAudit` plants one, and so does `TestAWithheldReplyFailsTheRunWhetherLateToldOrLost`.
