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

**Limit.** A lost node of an earlier release still serves what it has. So may one that was frozen, and not stopped, in its first moments awake.

**Rejected.** Refusing the links of a node that knows an earlier recovery. A worker that has restarted knows of none, and the lost node takes up the later number from the first peer that it meets.
