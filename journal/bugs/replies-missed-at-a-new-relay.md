# A stream passed replies that it had missed at a new journal node

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** A journal node joins, and leads a lane before some gateway has reached its relay. That relay has no listener for the gateway's sessions, and lets go of their replies after 6 s.
No open stream was told, and its `through_epoch` passed those replies, so its client would not look for them in the log.

**Found by.** Reading the gateway, and then a test of it. It was not seen on a cluster: a gateway that was paused while a node joined ended its streams anyway, for want of a majority.

**Cause.** A relay names the addresses that have missed replies, but a stream heeded that only from the relays that existed when it opened. The gateway also took word of delivery that covered relays which it did not know.

**Fix.** Every open stream awaits a new relay as a new stream awaits all, and ends if that relay has missed its replies. It also ends if the relay joined while the gateway was out of touch.
Word of delivery names its topology, and a gateway with an older one ignores it. Ending all streams at each join is simpler, but would send every client to the log for nothing.

**Tests.** `uplink/joined_test.go`.
