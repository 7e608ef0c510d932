package lane

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

func (l *Lane) describeReplica() *reprisev1.LocalReplica {
	replica := &reprisev1.LocalReplica{
		Lane: uint32(l.log.Lane), Term: l.log.Raft.Term(), FirstIndex: l.log.Store.First(l.log.Lane), AppliedIndex: l.log.Ledger.Index, Waiting: l.log.Raft.Waiting(),
		Epoch: uint64(l.log.Ledger.Seal.Epoch),
	}
	if l.standby != nil {
		replica.GridEpoch = uint64(l.standby.GridAt())
	}
	if l.log.Leader != 0 {
		replica.Leader = l.log.Leader.String()
	}
	return replica
}

func (l *Lane) status() *reprisev1.LaneStatus {
	status := &reprisev1.LaneStatus{
		Lane: uint32(l.log.Lane), Leader: l.env.Self().Node.String(), Epoch: uint64(l.log.Ledger.Seal.Epoch),
		VerifiedEpoch: uint64(l.log.Ledger.Verified), CheckpointEpoch: uint64(l.log.Ledger.CheckpointEpoch()),
		Inputs: l.log.Ledger.Inputs, Crossings: l.log.Ledger.Crossings, Bytes: l.log.Ledger.Bytes, CarriedBytes: l.log.Ledger.CarriedBytes,
		TopologyVersion: l.log.Topology.Version, Problems: l.vitals.problems(l.log, l.explainedMarks()),
	}
	for _, peer := range l.log.Raft.Peers() {
		status.Replicas = append(status.Replicas, &reprisev1.ReplicaStatus{
			Node: peer.Node.String(), Healthy: peer.Healthy && !l.log.Raft.Hung(peer.Node), Lag: peer.Lag, Learner: !peer.Voter,
		})
	}
	l.leader.duties.Describe(status)
	status.Problems = append(status.Problems, l.vitals.copyTroubles(l.log)...)
	return status
}

// marks are of what always advances, since even an idle cluster seals epochs. Only a leader knows the causes.
func (l *Lane) marks() []stall.Mark {
	books := l.log.Ledger
	marks := []stall.Mark{
		{What: fmt.Sprintf("lane %d", l.log.Lane), At: uint64(books.Seal.Epoch)},
		{What: fmt.Sprintf("the verification of lane %d", l.log.Lane), At: uint64(books.Verified), Idle: books.Verified >= books.Seal.Epoch},
	}
	if l.log.Lane == model.ControlLane {
		marks = append(marks, stall.Mark{What: "the chain of hashes", At: uint64(books.Chained), Idle: books.Chained >= books.Verified})
	}
	return marks
}

// explainedMarks are the marks with their causes.
func (l *Lane) explainedMarks() []stall.Mark {
	marks := l.marks()
	for i, cause := range l.leader.duties.Causes() {
		marks[i].Cause = cause
	}
	if waiting := l.waiting(); waiting != "" {
		marks[0].Cause = waiting
	} else if l.leader.writer.CommitWait() >= slowCommit {
		marks[0].Cause = "a majority of its replicas have yet to confirm its entries" + slowDisks(l.log)
	}
	return marks
}
