# A hung disk held up every call at its node

**How it showed.** After an operator's token was made, no call at a node with a hung disk was answered. In the soak, a busy disk held one gateway's replies for 2.8 s when a spare joined.

**Found by.** An independent tester (a model), and the soak.

**Cause.** Operators' tokens were saved in the loop that refreshes tokens, and topologies in the actor that relays replies.

**Fix.** `disk.Background` saves both. A revocation still waits for the disk, for up to 5 s.

**Test.** `TestAHungDiskHoldsUpNoCheckOfTokens`.

**Cost.** The record of a node's identity is still saved in line, since no peer may hear of it first.
