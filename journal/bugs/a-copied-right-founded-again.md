# A copy of the right founded a second cluster

**How it showed.** A `client.json` from before the founding founded an empty cluster over empty journal disks and an empty archive. The workers followed it, and it took jobs.

**Found by.** Trying to prove that this is a limit. Three things could have told it from a first founding, and none was asked.

| What knew | Fix | Test |
|---|---|---|
| A worker's folder | A founder first hears the workers, for up to 2 s after its start. One of another lineage ends the right. | `TestACopyOfTheRightFoundsNothingWhileAWorkerRemembers` |
| The operator's machine, as when a backup is put over the original | Spending the right leaves an empty file in the user's configuration folder. No unspent copy works beside it. | `TestAnAccountFoundsAClusterOnce` |
| The cluster, while the copy was used for other commands than `cluster wait` | Those commands give up an unspent right once the cluster shows a lineage. | `TestACopyOfTheRightThatHasMetTheClusterFoundsNothing` |

**Limit.** [With no trace left](../limits.md#a-copy-of-the-right-to-found), the copy founds.
