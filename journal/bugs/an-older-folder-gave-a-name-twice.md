# An older copy of the folder gave an agent's name twice

**How it showed.** From a backup of the folder, `add-agent bolt` issued `agent-2`, which acme had. When bolt started, acme's agent stopped, and every window on its devices was revoked. `add-worker` gave names twice too, and `add-journal` could only fail.

**Found by.** A tester, on the running system.

**Cause.** Only the folder was asked which names were taken. The grid let a known agent start for another provider.

**Fix.** A new name comes after all that the folder and the cluster know: the topology's, those of nodes that report, the founding workers, and the grid's agents. It is claimed in the topology before its certificate is written, so a node that has yet to start holds it too.
From semantics 3, the grid refuses an agent that starts for another provider than it has.

The same list lets `may-stop`, `drain` and `resume` refuse a name that the cluster never had. They had reported success for `worker-99`, as `lost` had for `journal-9`. That now checks the name as soon as lane 0 has a leader.

**Tests.** `TestAnOlderCopyOfTheFolderGivesNoNameTwice`, `TestOfTwoClaimsToANameOnlyTheFirstHolds`, `TestANodeThatNeverWasIsRefused`, `TestTheOfflineFlagStillTellsAClusterThatIsUp`, and the grid's `agent_keeps_provider.txt`.

**A second case.** A name that `--offline` issued while the cluster was down was unknown to it until that node started, and an older folder gave it again. Now `--offline` does without the cluster only before
the [founding](../founding.md). It notes the name in the right to found, and the first topology claims it. `TestTheFirstWaitFoundsTheClusterAndClaimsTheNamesIssued` shows that.

**Cost.** After the founding, `add-agent` and `add-worker` need a majority of lane 0. The topology and the API have new fields.

**Limit.** The cluster cannot know a name that an earlier release issued without it, until that node starts or the same folder issues another. The grid refuses a second provider under one name, and tells it to get another.
