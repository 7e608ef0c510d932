# A Send was acknowledged in another message's place

**How it showed.** A Go program sent equal messages with a short timeout, and called `Wait` on each `*PendingError`. 200 were acknowledged, and 103 delivered.

**Found by.** A tester, on the running system. The fix for [a doubled retry](a-failed-send-that-doubled.md) had caused it.

**Cause.** The next equal message was taken for the retry, although `Wait` had already given the outcome. One saved message was then acknowledged twice.

**Fix.** One caller alone gets the outcome. After `Wait`, an equal message is new. If an equal message came first, `Wait` fails, and says to send again.

**Tests.** `TestAMessageThatWasWaitedForStandsForNoOther`. `TestASendWhoseContextEndedCanBeRepeated` had asked for both acknowledgements, and now asks for one.

**Cost.** None.
