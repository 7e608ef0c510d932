# The advice to run `cluster lost` named a live node

**Found by.** Seed 2701100215455. After a power cut that took journal-5 for good, journal-3 advised `reprise cluster lost journal-1 journal-5`.

**Cause.** The advice named every voter that the present census had not heard. A census sets aside all answers whenever it begins again, as when a peer restarts or a term is left. For one round trip after that, live nodes are unheard too.
An operator who copied that line would have been safe only by luck: a replica ignores the word for a node that it has just heard, but one that could not reach the node would have believed it.

**Fix.** One test, `mayBeGone`, decides both whom the advice may name and whose loss a replica believes.

**Test.** `TestNoLossOfALiveNodeIsAdvisedWhileACensusBeginsAgain` restarts one node, and reads another's advice every 10 µs. Without the fix it names journal-3 too.
