# A removed machine could stop every journal node for good

**How it showed.** Word of a growth that never was, signed with the `signing.key` that a removed journal machine still holds, stopped each node that it reached. It needed no token, or came on the link by which a removed node learns to stop.

A first fix demanded a member's link or a valid token, so the key and any researcher's token still did it. A removed journal node or worker could also name the lineage as ended in its introduction, which needed only its own certificate.

**Found by.** Reviews. The last was found by reading what a removed node's link can still reach.

**Cause.** Every journal machine held the one key that signed the word. And a removed node is let in to be told so, and its introduction was heard like any other.

**Fix.** Each journal node signs word with its own key, and the word carries its certificate. It counts only while that node is neither removed nor revoked. A removed node's introduction is ignored.
The word of earlier releases, which folders and archives hold, counts only in a cluster that has removed no journal node and revoked no key.

To replace `signing.key` at each removal was passed over. It takes a copy to every journal machine and a new file for every researcher, until which nothing is gained, and an old image cannot check word under the new key.

**Tests.** `TestARemovedNodesWordOfGrowthStopsNobody`, `TestARemovedNodeEndsNoLineage`.

**The keys that clients check.** `signing.key` could also forge evidence, and the API key could pose as a node at the machine's old address.
A journal machine now stores both only [sealed](../credentials.md#keys-that-end-with-their-machine), which `TestMachinesJoinByTokenAndLeaveWithoutKeys` and the tests of `internal/node/sealed` check.
