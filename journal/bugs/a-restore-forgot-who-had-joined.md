# A restore forgot who had joined, and the first token

**How it showed.**

- After an agent had been replaced, the documented drill did not come up. Its `agent-1` was refused, and the grid's `agent-3` could not be removed.
- In a copy of a folder with an added journal node, `up` waited for that node, which was in no topology.
- The first operator's token was unknown after a restore into a new folder, although tokens are to stay valid.

**Found by.** A tester, on the running system.

**Cause.** The new folder always had `agent-1` for alpha and `agent-2` for beta, even if those names were other providers'. The restored topology had only founders. The first token's hash was only in `reprise.toml`.

**Fix.**

- A new folder takes each simulated provider's agent and devices from the archived grid, or a name that it never had. `remove` takes any name that the cluster knows, and `add-agent` says which agent the provider has.
- Added journal nodes are in the restored topology, with no replicas.
- Journal nodes write the hash to the archive as `first-token-N`. A restore under another hash puts it in the `origin`, and the new cluster grants it as it starts. A revoked one stays revoked.

**Tests.** `TestARestoreKeepsTheAgentsNamesAndTheFirstToken`, `TestARestoreKeepsAnAddedJournalNode`.

**Cost.** A restore that founds its folder reads the archive's index once more. An archive that only earlier releases wrote lacks the hash, so that token does not carry over.

**Rejected.** Granting the first token in the journal at the founding. A new `operator_token_hash` would then no longer end a lost one.
