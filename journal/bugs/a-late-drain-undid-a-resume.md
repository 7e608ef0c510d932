# A late copy of an agent's drain undid a resume

**How it showed.** A request to drain an agent was held up, sent again, and then called off. When the first copy arrived, the agent drained. A late resume could undo a later drain in the same way.

**Found by.** Reading, by a model.

**Cause.** An agent's drain is not in the topology, so the topology's version did not cover it.

**Fix.** From semantics 7, an agent's holding has a version. Each drain and resume gives it a new one, even a resume that changes nothing else, and the grid ignores a change that names another.
The gateway calls a change complete only once it has seen that change's own version. The version travels in `from_version` and `topology_version`, so the last release's command is covered as it is.

| Rejected | Why |
|---|---|
| A new field in the request | Existing clients would stay exposed. |
| Raise the topology's version | Each drain would be sent to every node, and the two changes would not be saved as one. |

**Test.** `TestALateCopyOfADrainUndoesNoResume`.

**Cost and limit.** One more request, and a wait for the next epoch. A request that names no version, or the topology's own, is treated as before.
