# Repair ignored a node that answered but could not serve

**How it showed.** A journal node with a full disk, or one that crashed every few seconds, kept its replicas beside an idle spare. Its lanes could then spare no other node.

**Found by.** It was a stated limit of [repair](../repair.md).

**Cause.** Repair timed only silence, and each report began the wait again.

**Fix.** A restart, or a report of a full or stuck disk, is a *trouble*. A node *ails* from its third, until it has been heard for a minute without one. Once its troubles span `replace_after`, its replicas move. Repair gives a node that ails none,
and holds back while a third ail or are silent, as when an archive's outage fills every disk.

The node is not drained. A node that was drained for silence is resumed when it answers, which this one does all along, and another state would have needed a new format.

**Tests.** `TestANodeThatAnswersButCannotServeIsReplaced`, `TestBriefOrWidespreadAilmentsMoveNothing`.

**Cost and limit.** Restarts by hand count too, unless repair is paused. A node that runs for over a minute between crashes keeps its replicas.
