# A removed machine could stop every journal node for good

**How it showed.** Word of a growth that never was, signed with the `signing.key` that a removed journal machine still holds, stopped each node that it reached. It needed no token, or came on the link by which a removed node learns to stop.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The guard of growth heard word before anyone was authenticated.

**Fix.** Word counts only from a node that is not removed, or beside a valid token.

**Test.** `TestARemovedNodesWordOfGrowthStopsNobody`.

**Cost.** A client whose token is newer than an old image is refused by it, but does not stop it. Whoever has both the key and a valid token can still stop nodes, until `replace-signing-key`.
