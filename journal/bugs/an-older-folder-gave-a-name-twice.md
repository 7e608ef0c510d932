# An older copy of the folder gave an agent's name twice

**How it showed.** From a backup of the folder, `add-agent bolt` issued `agent-2`, which acme had. When bolt started, acme's agent stopped, and every window on its devices was revoked. `add-worker` gave names twice too, and `add-journal` could only fail.

**Found by.** A tester, on the running system.

**Cause.** Only the folder was asked which names were taken. The grid let a known agent start for another provider.

**Fix.** A new name comes after all that the folder and the cluster know: the topology's, those of nodes that report, the founding workers, and the grid's agents. It is claimed in the topology before its certificate is written, so a node that has yet to start holds it too.
From semantics 3, the grid refuses an agent that starts for another provider than it has.

The same list lets `may-stop`, `drain` and `resume` refuse a name that the cluster never had. They had reported success for `worker-99`, as `lost` had for `journal-9`. That now checks the name as soon as lane 0 has a leader.

**Tests.** `TestAnOlderCopyOfTheFolderGivesNoNameTwice`, `TestOfTwoClaimsToANameOnlyTheFirstHolds`, `TestANodeThatNeverWasIsRefused`, `TestTheOfflineFlagStillTellsAClusterThatIsUp`, and the grid's `agent_keeps_provider.txt`.

**Cost.** `add-agent` and `add-worker` need a majority of lane 0, or `--offline`, which still claims the name if the cluster answers within 3 s. The topology and the API have new fields.

**What is left.** A name that was issued while the cluster was down, or by an earlier release, is unknown to the cluster until its node starts. Such a worker's is forgotten again after an hour of silence.
`TestANameThatWasIssuedOfflineIsNotGivenAgain` is expected to fail.

**Why no fix closes it while names go in order.** One folder issues a name while the cluster is down, and is not used again. The cluster and the older copy are then the same as if it had issued none, so they give the next name, which is that one.
Only random names would avoid it, and the names of earlier releases only if every new name were random. That would break each script that follows the released guides and expects `agent-3`, so it was not tried.
The grid refuses a second provider under one name, and tells it to get another.
