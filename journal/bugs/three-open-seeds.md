# Three kinds of failure in 4,000 fresh seeds

**Found by.** Seeds 2701100212000 to 2701100215999, after the admission rule, the rule for leads and the standby had come. Four failed. Their seeds are now among those that once failed.

| Seed | Showed | Known |
|---|---|---|
| 2701100213770 | A member lists a handover's fault, and its array, which took its result, does not. | [Fixed](a-late-lapse-left-out-those-who-took-the-result.md). |
| 2701100215455 | After a power cut, a node advises `cluster lost` for a live node as well as the dead one. | [Fixed](advice-names-a-live-node.md). |
| 2701100213364, 2701100215574 | The simulator panics in `loseAFounder`. | Both finalize an upgrade. The hook took that request for the one that adds a lane, so the fault was the simulator's. It now waits for the operator's own change. |

The seeds take other courses today. So the three fixes were also put, with nothing else, into 00ee13eb, where the first three failed, and there they pass. The first is a replayed rule, and so comes with semantics 7.
