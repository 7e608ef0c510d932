# One cut link gives notice after notice (open)

**How it shows.** The link between a listener and one journal node stays cut, while all else is well. After about 10 s the listener is told of a possible loss, and then every 5 s,
even if it has missed nothing. An agent passes each notice to its driver, and a gateway ends its `Replies` streams.

**Cause.** The other nodes still hear that relay, so it [may let go of replies](../replies.md#when-every-holder-fails) that the listener lacks. The listener cannot ask it whether it has.

**What would fix it.** A listener could reach that relay by way of another. To tell only once would hide later losses.

**Test.** `TestOneCutLinkDoesNotAlarmAnAgentAgainAndAgain` is expected to fail.
