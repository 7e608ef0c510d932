# A flood got its sender's other calls refused

**How it showed.** A researcher submitted from 20,000 goroutines by plain HTTP/2. A fifth of her messages on another connection were refused, for too many open requests. No release had this.

**Found by.** An independent tester (a model).

**Cause.** [A fix](a-wait-for-room-held-up-a-cancellation.md) let submissions wait for their turns after they had been read, without a bound of their own. They filled the share that all her calls draw on.

**Fix.** 4,096 may wait, or 16 MiB. Any more count as pending, so the flood [backs up in its sender](../backing-up-floods.md) again.

**Test.** `TestSubmissionsBeyondTheSeatsBackUpInTheirSender`.

**Cost.** Behind a larger flood, calls on the same connection wait, as the rule accepts.
