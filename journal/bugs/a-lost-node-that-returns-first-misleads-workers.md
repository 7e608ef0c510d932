# A lost node that returned first misled workers and agents

**How it showed.** After `--accept-loss`, the journal nodes were stopped, and one started with the folder that the recovery had given up. It ran alone for 6 s, and its log reached later epochs than the
recovered one. Both agents exited and said that the grid named another incarnation (8 runs of 8). In 2 runs of 3, a worker's copies also went to the abandoned log's last epoch, and verification stood still
after the node was replaced. With the node's new folder, nothing happened. The node itself stops as documented once it meets its peers, and it added nothing to the archive.

**Found by.** A tester of the fix for [a recovered lane's archive](a-recovered-lane-was-never-archived.md), on the running system.

It was worse than that. Copies ran the abandoned entries, and a session of the recovered cluster got their replies, in 4 runs of 6 of the test below. The other two stalled.
Commands leave a copy by the same way, but no run has shown one at a device.

**Cause.** Until it heard from a leader, the node served its committed entries and the schedule that follows from them. Neither a copy nor an agent can tell which history those are of.

**Fix.** Each accepted loss begins an era of terms. A replica is *vouched for* while it has had a leader within 10 s, in the era of its last committed entry. Otherwise it feeds no worker and names no checkpoint to one,
and its grid sends no schedule, marker or update of jobs. No message has changed, so this also protects agents of the kits.

**Test.** `TestALostNodeThatRunsBeforeItsPeersMisleadsNobody`, on real nodes. It replaces one that handed an agent such a schedule, which no node sends now.
At first it also passed with the guard of schedules taken out, so it now asks the lost nodes for one. `TestNothingThatTheGridDecidesLeavesItsHostUntilTheReplicaIsVouchedFor` covers each of the grid's outputs,
and `TestOnlyARecentLeaderOfItsOwnEraVouchesForAReplica` the rule.

**Cost.** After 10 s without a leader, a copy or a lane that is behind stops catching up until there is one.

**Two cases were left,** and a tester of the fix showed both on real processes: agents exited, and copies disagreed.

- *A lost node of an earlier release* knows no such rule. So a worker or an agent takes no checkpoint, entry, schedule or command from a journal node whose link names an earlier recovery than it knows, or none.
  One that knows of no recovery yet does take them, and starts afresh when it hears of one. This goes by the link: a first attempt went by the node's name, which the lost node shares with the one that replaced it.
- *A node that was frozen* still believed in its leader as it woke, and that vouched for it for 10 s more. The rule above missed it if a peer had told it the recovery's number. After a freeze of 10 s,
  a replica now waits 3 s, unless it leads and has committed a new entry. That is also the cost, for a sound node.

`TestALostNodeThatServesItsHistoryIsNotBelieved`, `TestAWorkerThatAnEarlierReleaseHasFedStartsAfreshOnWordOfARecovery` and the test of the rule show these.

**Rejected.** Refusing the whole link of a node that knows an earlier recovery. So does one with an empty folder, which must hear its witnesses.
