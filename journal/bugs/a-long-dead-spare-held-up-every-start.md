# A long-dead spare held up every start after a power cut

**How it showed.** Repair drained a dead node and left it listed. Months later, a power cut would leave the lanes waiting for it, until an operator ran `cluster lost`.

**Found by.** Reading, when starts [began to wait for drained nodes](../saved-before-serving.md).

**Cause.** A drain can be undone, so no disk proves that a lane has not grown onto a drained node. Only a removal is final, and only an operator made one.

**Fix.** The cluster removes a node that it has drained for silence, once that has been silent for a week, on the conditions of `cluster remove`. It does not while repair is paused, nor if the node may have the only copies of files. A node that an operator drained is left to the operator.

**Test.** `TestASpareThatStaysDeadForAWeekIsRemoved`.

**Cost and limits.** A machine that returns after a week must join under a new name. The week begins again if all control replicas restart. A spare or learner that dies with the power, or in the week before, [is still waited for](../limits.md#spares-that-are-down).
