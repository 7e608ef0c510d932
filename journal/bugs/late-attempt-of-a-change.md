# A late attempt undid a later change

**How it showed.** With one slow link, `quota set P 90m` and then `quota set P 10m` both succeeded, and a second later the quota was 90m.

**Found by.** A tester, on the running system.

**Cause.** A client repeats a slow call at another node. Changes to quotas and maintenance have no number, and the last to arrive won.

**Fix.** A change [names the version that it replaces](../versions-of-changes.md), and one that names none is refused.

Of the other inputs without a number, cancels, finishes and shares only add, tokens and removed nodes never come back, steering and ceilings lapse
within seconds, and a change of topology names the version that it replaces.

**What failed.** Semantics 3 put changes in order by an optional `seen_epoch`. A request without one could still undo a later change. And the gateway acknowledged whatever was saved:
six calls with one epoch all succeeded, and five did nothing.

Request ids failed too. They do not stop the one attempt of a call that timed out from arriving after a later call. Nor does holding a change
back until its caller's hang-up could have arrived: a slow link may hold the hang-up for longer still.

A redirect was built, and dropped. The gateway answered a change from `connect-go` with a 307 to the same URL plus the present epoch, which a caller that has left does not follow.
That did put the earlier Go clients' changes in order. But the documents promise the API to any Connect client, and one that follows no redirect sends the same `User-Agent`: all 1,920 of its calls failed.
Connect also sends both requests from one reader, which gave rare failures until the gateway read the first to its end. And it did nothing for Python, gRPC or `curl`.

**Cost.** A read before each such change, and one after it. Callers that name no version must be changed.

**Tests.** `TestASlowAttemptUndoesNoLaterChange`, `TestALateAttemptNeverUndoesALaterQuota`, `TestALateAttemptNeverUndoesLaterMaintenance`,
`TestALateAttemptToControlADeviceUndoesNothing`, `TestAChangeThatNamesNoVersionIsRefused`, `TestOfChangesToOneVersionOnlyTheOneThatTookEffectIsAcknowledged`.

**Why the version is required.** No node can tell a late request without one from a new request. In one run a caller sets 90m, 10m, and 90m again. In another it sets 90m, with an extra attempt that is held up, and then 10m. The nodes get the same
bytes at the same times. The first run must end at 90m, so the second does.

That holds only if a node cannot make the caller say more. Over HTTP/1.1 it cannot: after its request such a caller sends nothing but its hang-up, which the link may hold too, and it acknowledges no interim response.
Over HTTP/2 a node could read the epoch and then send a ping, whose answer comes behind the caller's hang-up. But Go's server lets no handler send one, a proxy would answer it, and it does nothing for HTTP/1.1. It was not built.
