# A late attempt undid a later change

**How it showed.** With one slow link, `quota set P 90m` and then `quota set P 10m` both succeeded, and a second later the quota was 90m.

**Found by.** A tester, on the running system.

**Cause.** A client repeats a slow call at another node. Changes to quotas and maintenance have no number, and the last to arrive won.

**Fix.** Each change carries `seen_epoch`, which its sender reads before the first attempt, and which is past every change that had been confirmed.
In semantics 3 the grid keeps the highest for each project and window, and rejects a lower one as `late`. Ties go by a checksum, so a repeat does
nothing. A mark is kept for 100,000 epochs, and an older change is refused. Agents order the control of simulated devices likewise,
and a late request for a whole provider spares the devices that have had a later one.

Both clients read the epoch by themselves. For any other caller the gateway reads it, which covers its own repeats, and lets a slow node see that
its caller has left.

Of the other inputs without a number, cancels, finishes and shares only add, tokens and removed nodes never come back, steering and ceilings lapse
within seconds, and a change of topology names the version that it replaces.

**What failed.** Request ids. They do not stop the one attempt of a call that timed out from arriving after a later call. Nor does holding a change
back until its caller's hang-up could have arrived: a slow link may hold the hang-up for longer still.

A redirect was built, and dropped. The gateway answered a change from `connect-go` with a 307 to the same URL plus the present epoch, which a caller that has left does not follow.
That did put the earlier Go clients' changes in order. But the documents promise the API to any Connect client, and one that follows no redirect sends the same `User-Agent`: all 1,920 of its calls failed.
Connect also sends both requests from one reader, which gave rare failures until the gateway read the first to its end. And it did nothing for Python, gRPC or `curl`.

**Cost.** Two reads before each such change.

**Tests.** `TestASlowAttemptUndoesNoLaterChange`, `TestALateAttemptNeverUndoesALaterQuota`, `TestALateAttemptNeverUndoesLaterMaintenance`,
`TestALateAttemptToControlADeviceUndoesNothing`.

**Still open.** A request without `seen_epoch` that is held up before it reaches a node can undo a later change. Before semantics 3, so can any: the released rules apply whichever input comes last.
`TestASlowAttemptWithoutAnEpochUndoesNoLaterChange` is expected to fail.

No node can tell such a request from a new one. In one run a caller sets 90m, 10m, and 90m again. In another it sets 90m, with an extra attempt that is held up, and then 10m. The nodes get the same
bytes at the same times. The first run must end at 90m, so the second does.

That holds only if a node cannot make the caller say more. Over HTTP/1.1 it cannot: after its request such a caller sends nothing but its hang-up, which the link may hold too, and it acknowledges no interim response.
Over HTTP/2 a node could read the epoch and then send a ping, whose answer comes behind the caller's hang-up. But Go's server lets no handler send one, a proxy would answer it, and it does nothing for HTTP/1.1. It was not built.

Before semantics 3 the grid's rules are fixed, so a late change could only be kept out of the log, by the lane's leader. Until the upgrade ends, a node of an earlier release may be that leader, and it saves whatever it is offered.
A gateway cannot stand in for it, since a later change may be saved between its check and its offer. Once no such node is left, `reprise cluster semantics 3` closes the case.

**The fix left to try** is to refuse every change without `seen_epoch`. That breaks these calls for both earlier releases'
clients, and for each script that follows their documents.
