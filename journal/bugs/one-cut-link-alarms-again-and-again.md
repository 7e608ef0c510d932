# One cut link gave notice after notice

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** The link between a listener and one journal node stayed cut, while all else was well. After about 10 s the listener was told of a possible loss, and then every 5 s,
though it had missed nothing. An agent passed each notice to its driver, and a gateway ended its `Replies` streams.

**Found by.** A reading of the design of replies, which named it as a limit.

**Cause.** The other nodes still hear that relay, so it [may let go of replies](../replies.md) that the listener lacks. The listener could not ask it whether it had.

**Fix.** After three renewals without an answer, a listener also sends them by way of a relay that does answer, trying each in turn. Replies, commands and confirmations then take that
detour, until a direct answer comes. The numbers and probes are the same on either way, so nothing is trusted that was not before. To tell only once would have hidden later losses.

**Tests.** `TestOneCutLinkDoesNotAlarmAnAgentAgainAndAgain`, `TestALinkThatIsCutOneWayAlarmsNobody`.

**Cost.** One more message for each renewal to a relay that is down. A listener that no relay can connect with a living one is still told every 5 s, and so is one whose relays are of an earlier release.
A gateway that has had no listener since the cut needs a second or so to find the detour, and a stream that gets a reply in that time may end.
