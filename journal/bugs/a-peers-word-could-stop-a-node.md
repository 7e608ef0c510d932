# A peer's word could stop a node

**How it showed.** It never did in a sound cluster. Each of these takes a journal node with bad memory or a bug, which would then have taken other nodes with it.

| Word | Effect |
|---|---|
| A replica holds a negative weight of leads | Its leader dropped every candidate, and panicked. |
| A window is spread over no lanes, or over four billion parts | The agent divided by zero, or ran out of memory. |
| A piece of a checkpoint names no pack, or its layout a range outside its packs | The worker panicked. |
| A topology has no nodes, or a lane without replicas or founders | Any node panicked, and a journal node saved it first. |
| A lane refuses another's crossings as invalid | That one's leader stopped its node, and so would each next leader. |

**Found by.** A reviewer (a model) found the first by reading. We then wrote a test that spoils one field of a real message at a time in simulated clusters, which found all but the last. That came from reading each place that stops a node.

**Fix.** The best candidate always stays. Nodes ignore such a message. The leader logs the refusal, and offers again.

A node still stops, with a reason, if its log or feed cannot be read, or a peer shows that its history has forked. Raft's own fields are trusted: a term at the end of its range panics, but no wrong one could be made harmless.

**Test.** `TestNoNodePanicsAtAPeersWord`, with `-nonsense 600` for more seeds. `TestSomeReplicaIsChosenWhateverThePeersSay`, and `TestALeaderWhoseCrossingsAreRefusedGoesOn`.

**Cost.** None.
