# An exchanged window went to the queue

**How it showed.** By reading. `TestExchangingAWindowKeepsItsTime` then lost the last 50 minutes of a booked hour. No release has the bug.

**Cause.** When a device will run nothing more in a booked window, the session releases that and books the rest again, in one epoch. The grid took this for a new booking, and earmarked the time for a queued request.

**Fix.** A booking that starts in booked time which its part released in the same epoch gives way to nobody, and is cut to that time.
