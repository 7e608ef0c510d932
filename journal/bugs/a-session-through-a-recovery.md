# A session that lives through a recovery

**This is open.**

**How it shows.** Found by reading, and shown against a stand-in for the cluster. `--accept-loss` can take back epochs whose replies a Go session has had. The job then gives their numbers to new replies, which the session drops in silence as repeats.
It also drops those of epochs that a stream had vouched for. Open new sessions after a recovery.

**Cause.** A session knows a reply by its part and number, and nothing tells it that history has gone back.

**What would fix it.** A session could end when the header `Reprise-Recovery` rises, as [Python's do](python-through-a-recovery.md). To compare epochs is not enough: a cut-off node's are low too, and the cluster's soon catch up.

**Test.** `TestASessionDropsNoNewReplyAfterHistoryWentBack`, which is expected to fail.
