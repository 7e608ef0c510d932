# A census missed a promise, and committed entries were lost

**How it showed.** In the replicas' harness, with scripted cuts and a minority of old or empty disks, a lane went on without entries that it had committed. It was never seen on real processes.

**Found by.** A review of the guard found the first row. Reasoning about it found the next three, and the model the last.

| Story | Replicas | Old disks | Failed before the fix |
|---|---|---|---|
| B forgets its vote, and has D's report from just before D votes. The candidate wins, and forgets too. | 5 | 2 | 12 runs of 12 |
| B forgets entries, and hears that no follower has them. The leader then commits them with another, dies, and is declared lost. | 5 | 1, and the lost one | 12 of 12 |
| A leaver stands before it knows of its removal. B forgets its vote for it, and does not ask it, as it is no voter. | 4 becoming 3 | 1 | 12 of 12 |
| B hears from witnesses that an absence stands. It then ends on a disk that forgets. | 5 | 2 | 8 of 12 took part too soon |
| B has reports from before an absence settled, and then learns that it may leave the absent voter out. | 5 | 2 | In the model |

**Cause.** A census added up reports of any age, and only those of the newest committed voters.

**Fix.** [It begins again at any news of whom it must hear, and covers the adjacent voters](../census.md).

**Tests.** `census_test.go` and `model_test.go` in `internal/journal/replica`.
