# A removed node's word came before the news of its removal

**How it showed.** In one full run of the checks, `TestARemovedNodesWordOfGrowthStopsNobody` failed: a sound journal node stopped for good, as an old copy.

**Cause, by reading.** A node judged word of growth when it came, by its own list of nodes, which can lag. It then asked the control lane's leader how far the cluster had grown, but not whether the signer was still a member.

**Fix.** The word is judged again by the list in the leader's answer, and forgotten if it fails.

**Test.** The same, unchanged. It meets the race only by chance, and the failure was not reproduced.

**A gap in that fix.** A node held only the highest word. While a removed node's was being checked, a lower genuine one was dropped, and an old copy served until it was shown that word again. A node now keeps the latest word under each certificate until the leader has answered. `TestARemovedNodesWordHidesNoGenuineOne` tests that rule, but not on a running cluster.
