# "No problems" while the cluster stood still

**How it showed.** `reprise cluster` listed nothing while a lane took no markers, the hashes stood, a grid or a catalog could not start, an agent
never took charge, or every commit took a second.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** It listed known causes, and nothing looked at progress itself.

**Fix.** Even an idle cluster seals two epochs a second, so each of those always has work. Each gives a mark of how far it has come and what it
waits for, and `platform/stall` names any that has not moved for 5 s. Every replica keeps a lane's marks, so a change of leader hides nothing. A copy tells its
leader why it cannot start or save. A leader names commits that often wait half a second.

**Tests.** `TestWhatStandsStillIsNamedWithItsCause`, `TestAnAgentThatNeverTakesChargeIsAProblem`, `TestAnIndexThatHangsWithoutAnErrorIsAProblem`,
`TestAReplacedDiskIsNotWellUntilItHasItsPacksAndItsCatalog`.

**Cost.** `cluster wait` also waits for these, and so for a job whose computing holds its shard's hashes back. Only operators see a node's grid, catalog, indexes and agent.
