# Swapping two voters

## Problem

A lane changed one voter at a time. To move C to D, the voters went from ABC to ABCD, and then to ABD. ABCD needs three votes, so it [stopped](bugs/a-zone-was-lost-as-a-replica-moved.md) if C and D shared a zone that failed.

## Options

| Option | Verdict |
|---|---|
| Remove C first | AB can spare neither of its zones. |
| Go from ABC to ABD in one entry | AC and BD are majorities that do not meet. |
| Add a fifth voter for a while | It needs a fourth zone, and another copy of the history. |
| Joint consensus, with ABD as the voters and ABC beside them | Every rule that asks who votes would need a second case, and one that lacked it could count AD as a majority. |
| **Joint consensus, with ABCD as the voters and C marked as leaving** | Chosen. |

## The rule

From semantics 7, when a learner takes the place of one voter of an odd lane of three or more, one entry promotes it, names the former voters, and marks the leaver. Raft then needs a majority of ABC and one of ABD. The next entry of members removes C.

The quorums are those of ABCD, and AB besides. So a rule that only *forms* a quorum may go on counting three of four, and is merely stricter: early commits, the count of saved logs, couriers. Only rules that must *meet* every quorum needed a look:

| Rule | In a swap |
|---|---|
| The [census](census.md) | Unchanged. It covers the former voters, and those at the end of the best log, and every joint quorum has a majority of ABC. |
| Whether a start must ask the witnesses | It must if A and B alone have restarted. |
| Absences | None opens. |
| Snapshots | They carry the swap, or a census through their receiver would cover only ABCD. |
| A leader forgets a restarted peer's progress | Raft takes no other change in a joint state, and leaving it for a moment would let AD commit. The leader resigns instead. |

A swap only goes forward, even if the topology wants C again. Raft can leave a joint state only for ABD, and a leader could commit by those on its way to anything else. A leaver that leads hands over first.

## Evidence and limits

`swap_test.go` loses each zone at each step of a move, and has two voters commit alone before one is paused and the other rolled back. The chaos tests and the simulator swap whenever they replace one voter.
The exhaustive models do not have joint states; the argument above stands in for that. Even lanes need no swap, as one more voter costs them no more votes.
