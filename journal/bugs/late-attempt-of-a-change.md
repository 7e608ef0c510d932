# A late attempt undid a later change

**How it showed.** With one slow link, `quota set P 90m` and then `quota set P 10m` both succeeded, and a second later the quota was 90m.

**Cause.** A client repeats a slow call at another node. Changes to quotas and maintenance have no number, and the last to arrive won.

**Fix.** Each change carries `seen_epoch`, which its sender reads before the first attempt, and which is past every change that had been confirmed.
In semantics 3 the grid keeps the highest for each project and window, and rejects a lower one as `late`. Ties go by a checksum, so a repeat does
nothing. A mark is kept for 100,000 epochs, and an older change is refused. Agents order the control of simulated devices likewise,
and a late request for a whole provider spares the devices that have had a later one.

Both clients read the epoch by themselves. For any other caller the gateway reads it, which covers its own repeats, and lets a slow node see that
its caller has left.

Of the other inputs without a number, cancels, finishes and shares only add, tokens and removed nodes never come back, steering and ceilings lapse
within seconds, and a change of topology names the version that it replaces.

**What failed.** Request ids. They do not stop the one attempt of a call that timed out from arriving after a later call.

**Cost.** Two reads before each such change.

**Tests.** `TestASlowAttemptUndoesNoLaterChange`, `TestALateAttemptNeverUndoesALaterQuota`, `TestALateAttemptNeverUndoesLaterMaintenance`,
`TestALateAttemptToControlADeviceUndoesNothing`.

**Still open.** A request without `seen_epoch` that is held up before it reaches a node looks like a new one, and can undo a later change. Refusing
all such requests would break every earlier client. Until semantics 3 is in force, no request has one. `TestASlowAttemptWithoutAnEpochUndoesNoLaterChange`
is expected to fail.
