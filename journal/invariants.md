# What replicas must keep beyond Raft

Raft's proof does not cover what a replica does by itself. Each such step must leave it in a state that plain Raft could have reached.

| Step | Invariant | Why it holds |
|---|---|---|
| Copying a peer's log | A candidate counts by voters at most one change behind its log. | Each change in a log shows that the one before is committed. |
| Copying, or taking entries back from a worker | A log is a beginning of the log of its last entry's leader, so every leader holds all that earlier terms committed. | Nothing is acknowledged, and a tail is replaced only from a log of a later term. |
| Committing early | Replicas agree on each commit, and it outlives its term. | The leader and one follower of three have it on disk, in its own term. |
| Starting from any disk | A replica votes for no log that lacks what it once knew to be committed. A term has one leader, and one run of it. | [The census](census.md). |
| Forgetting a restarted follower, by changes of members outside the log | No smaller majority commits, so again each commit outlives its term. | A voter that never answers stands in meanwhile. |

The simulator checks these on every vote, campaign and commit that a replica sends (`check_consensus.go`), so it need not wait for a fork. It cannot see a disk, so it notices a commit by too few only once a later leader lacks it.

One seed in 15 moves a lane while a replica hears nothing of Raft, restarts, and has a peer with a sick disk to copy from. With the first invariant broken on purpose, 7 of 500 seeds failed.
`model_copies_test.go` searches all states of two moves with such copies. It has one leader, and states the rule itself instead of calling the product's.
