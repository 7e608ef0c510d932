package lane

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (l *Lane) describeReplica() *reprisev1.LocalReplica {
	replica := &reprisev1.LocalReplica{
		Lane: uint32(l.ID), Term: l.raft.Term(), FirstIndex: l.Log.First(l.ID), AppliedIndex: l.ledger.Index, Waiting: l.raft.Waiting(),
		Epoch: uint64(l.ledger.Seal.Epoch), GridEpoch: uint64(l.gridAt),
	}
	if l.knownLeader != 0 {
		replica.Leader = l.knownLeader.String()
	}
	return replica
}

func (l *leader) status() *reprisev1.LaneStatus {
	status := &reprisev1.LaneStatus{
		Lane: uint32(l.ID), Leader: l.env.Self().Node.String(), Epoch: uint64(l.ledger.Seal.Epoch),
		VerifiedEpoch: uint64(l.ledger.Verified), CheckpointEpoch: uint64(l.ledger.CheckpointEpoch()),
		Inputs: l.ledger.Inputs, Crossings: l.ledger.Crossings, Bytes: l.ledger.Bytes, CarriedBytes: l.ledger.CarriedBytes,
		TopologyVersion: l.Topology.Version, Problems: l.laneProblems(),
	}
	for _, peer := range l.raft.Peers() {
		status.Replicas = append(status.Replicas, &reprisev1.ReplicaStatus{
			Node: peer.Node.String(), Healthy: peer.Healthy, Lag: peer.Lag, Learner: !peer.Voter,
		})
	}
	data, isData := l.duties.(*dataDuties)
	if !isData {
		return status
	}
	_, slow := data.placement.Crew()
	for _, node := range slow {
		status.SlowWorkers = append(status.SlowWorkers, node.String())
	}
	for i, agreed := range l.verifier.shards {
		shard := &reprisev1.ShardStatus{
			Shard: uint32(i), VerifiedEpoch: uint64(agreed.Agreed), Quarantined: agreed.Disputed != nil,
			Millicores: uint32(data.describe(i).Millicores),
		}
		for _, node := range data.placement.Workers[i] {
			shard.Workers = append(shard.Workers, node.String())
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}

func (c *controlDuties) problems() (problems []string) {
	if n := c.roster.Len(); n < 2 {
		problems = append(problems, fmt.Sprintf("%d workers are running; hashes and telemetry need 2 to compare", n))
	}
	if !c.raft.Writable() {
		problems = append(problems, "the control lane's disks are full or failing, so new inputs are refused")
	}
	if c.verifier.shards[0].Disputed != nil {
		problems = append(problems, "two copies of the grid disagree, and no third has decided yet")
	}
	return slices.Concat(problems, c.unheardWorkers(), c.clockProblems())
}
