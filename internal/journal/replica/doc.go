// Package replica runs one replica of a lane: etcd's Raft over the node's log,
// as a library inside the lane's actor. The actor must pass it every message
// first ([Group.Receive]) and call [Group.Flush] at the end of its own Flush.
//
// Raft is never ticked. Heartbeats, elections and the check for a quorum run on
// the actor's clock and random stream, so that one seed gives one run. Raft is also
// given messages that no peer sent. raft_test.go pins what it must do with them.
//
// It adds what Raft leaves out:
//
//   - guard.go: a disk may be empty, old or damaged at any start. A replica takes
//     no part until peers have shown it all that it can have promised.
//   - witnesses.go: nodes outside the lane confirm that those peers are still its members.
//   - absence.go, lost.go: how a replica can start although a voter is gone for good.
//   - pulse.go: entries serve as heartbeats, so that followers soon notice a leader's silence.
//   - fence.go: a candidate first takes back the entries that workers have run ahead of the commit.
//   - standing.go: replicas report how they would lead (cost.go), and package leads says when to hand over (handover.go).
//   - takeover.go: followers depose a leader that is too slow even for that.
//   - couriers.go: some followers get their entries through others, which spares the leader's link.
//   - repair.go: an entry that cannot be read is fetched from a peer.
//   - sick.go: a disk that is full or dead holds up no other.
//   - detour.go: one cut link blocks no start.
//   - members.go: the leader moves towards the wanted replicas.
//
// Entries are applied once they are committed and durable on this node, so every
// applied entry can be read from the log. Votes and acknowledgements leave only
// after the writes before them are durable; a leader's entries leave at once.
package replica
