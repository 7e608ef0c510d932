# A session's second stream missed replies in silence

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** A session listened at several nodes, as the manual advises. The nodes that relayed both copies' replies restarted. Its older streams stayed open, and never had the replies of the next 0.3 s.

**Found by.** A tester of the fix for replies that took effect on one copy's word, on the running system.

**Cause.** A relay that has just started keeps outputs for listeners that have yet to renew. It kept them only while their address had no listener, and gave them to the first. It also remembered a missed reply only if nobody had got it.

**Fix.** For those two seconds it keeps every reply to a session, gives them to each listener that comes, and leaves the copies to keep them too. One that comes later is told if another has had replies.

**Test.** `TestASessionsSecondListenerGetsItsRepliesOrWordOfTheirLoss`.

**Cost.** The 8 MiB that a new relay keeps fill sooner. A listener that comes after that is told of a loss.
