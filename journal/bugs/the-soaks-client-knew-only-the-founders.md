# The soak's client knew only the founders

**How it showed.** `reprise audit soak --seed 194125167` failed `recovery` at its last fault, after 28 minutes. For 90 s each call got "connection reset by peer", so the audit gave up and judged none of its 237,555 inputs.

**Found by.** The soak, on a fresh seed.

**Cause.** The audit, and not the cluster. Four of the six founders had been destroyed, and the killed zone held the other two. The nodes that had joined elected leaders within a second, and went on committing.
But the audit's client reached the founders through proxies, and a client behind proxies rightly keeps to them. It had nobody left to ask.

**Fix.** If the faults destroy machines, the client gets the cluster's own addresses, and so learns of spares as a researcher's does. No limit or fault changed.

**Test.** `TestTheClientOfAClusterThatLosesMachinesLearnsOfSpares`. No soak has yet lost all founders with the fix, since a seed does not decide which node leads.

**What failed.** An earlier fix of [the same kind](../soak.md#what-failed) covered only the audit's reads of the journal.
