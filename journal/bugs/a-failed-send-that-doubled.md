# A failed Send whose retry doubled it

**How it showed.** `Session.Send` returned its context's error and delivered the message all the same, so the retry delivered it twice.

**Found by.** A tester of the second release.

**Cause.** The message stayed queued, and the retry took a new number.

**Fix.** A message without a number is taken back. One that has had a number keeps it for an equal message that comes next, also after the client has given up. Where other messages may come between, `PendingError.Wait` gives the outcome: to match across them would drop a message that was meant to be sent twice. `reprise send` names a `--request-id` when its message may be saved.

**Tests.** `TestASendWhoseContextEndedCanBeRepeated`, `TestASendThatGaveUpCanBeRepeated`, `TestASendIsSavedOnceUnderItsRequestID`.

**Cost.** None.
