# A late copy undid an unshare

**How it showed.** A `Share` reached a paused node, and was repeated at another. The job was then unshared. When the node woke, it shared the job again. Likewise a `RevokeToken` ended its user's new token, and a `ChangeTopology` drained a worker that had been resumed.

**Found by.** An independent tester (a model).

**Cause.** These three could not [name what they replace](../versions-of-changes.md).

**Fix.** Each now can: by the job's `revision`, by `replaces`, which stands for the user's tokens, and by `from_version`. The command names the last two, and shares by `AmendJob`.
For callers who name nothing, a node that has stood still for 0.3 s refuses such a change as `unavailable`, if it came before the pause or within a second after it.

**Rejected.** Requiring the fields: programs that follow the released manual would stop. Refusing a `Share` with someone who was once unshared: that may be meant.

**Test.** `late_copies_test.go` in the gateway.

**Cost and what is left.** One more request for each change of the topology, and for a user's revocation. Without the fields, a copy that the network holds up is still carried out, and an agent's drain has no such field.
The gateway checks a user's tokens, and not the grid, so a node that stops between the check and the saving can still end a schedule that was made meanwhile.
A node of the last release prints `from_version` into the act as an unknown field, so `reprise acts` shows `121:0` after a change that was made during an upgrade. An independent tester (a model) saw that.
