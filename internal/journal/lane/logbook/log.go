// Package logbook is a lane's log as the lane's other parts see it: a [Log] on every replica, and a [Writer] for each term that it leads.
// Both belong to the lane's actor.
package logbook

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// DefaultEpoch is the usual time between seals while the cluster is busy, and IdleEpoch the time while nothing happens.
	DefaultEpoch, IdleEpoch = 10 * time.Millisecond, 500 * time.Millisecond
	// BusyFor after an input, or before a timer, a lane wants seals at the full rate.
	BusyFor = time.Second
	// TickEvery is how often each part of a leader gets a tick.
	TickEvery = 100 * time.Millisecond
)

// Log is one replica of a lane.
type Log struct {
	Env      actor.Env
	Lane     model.LaneID
	Topology *journalpb.Topology
	Store    *wal.Log
	Raft     *replica.Group
	// Ledger has every committed entry folded in.
	Ledger *ledger.Ledger
	// Leader is 0 while none is known.
	Leader model.NodeID
	// Ration is for the chunks that the replica admits on full disks. It outlasts a term.
	Ration wal.Ration
}

// NodeIDs converts the nodes that a message names.
func NodeIDs(ids []uint32) []model.NodeID {
	nodes := make([]model.NodeID, len(ids))
	for i, id := range ids {
		nodes[i] = model.NodeID(id)
	}
	return nodes
}

// Local returns the address of an actor on the replica's own node.
func (l *Log) Local(port actor.Port) actor.Addr {
	return actor.Addr{Node: l.Env.Self().Node, Port: port}
}

// Replicas returns the nodes that should hold the lane, its preferred leader first.
func (l *Log) Replicas() []uint32 { return l.Topology.Lanes[l.Lane].Replicas }

// ToControlReplicas sends msg to that port on every replica of the control lane.
func (l *Log) ToControlReplicas(port actor.Port, msg any) {
	for _, node := range l.Topology.Lanes[model.ControlLane].Replicas {
		l.Env.Send(actor.Addr{Node: model.NodeID(node), Port: port}, msg)
	}
}

// AfterEpoch is the epoch before the lane's first.
func (l *Log) AfterEpoch() model.Epoch { return model.Epoch(l.Topology.Lanes[l.Lane].AfterEpoch) }

// Quorum is how many runs of the grid, or of a cell, must agree.
func (l *Log) Quorum(of model.LaneID) int {
	if of == model.ControlLane {
		return min(2, len(l.Topology.Lanes[model.ControlLane].Replicas))
	}
	return placement.Quorum
}

// CopyRole is the role of the nodes that run the lane's shards.
func (l *Log) CopyRole() model.Role {
	if l.Lane == model.ControlLane {
		return model.Journal
	}
	return model.Worker
}

// HealthyFollowers returns the other voters that keep up with this leader.
func (l *Log) HealthyFollowers() (nodes []model.NodeID) {
	for _, peer := range l.Raft.Peers() {
		if peer.Healthy && peer.Voter && peer.Node != l.Env.Self().Node && !l.Raft.Hung(peer.Node) {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// NameShard is for messages to operators.
func (l *Log) NameShard(shard int) string {
	if l.Lane == model.ControlLane {
		return "the grid"
	}
	return fmt.Sprintf("shard %d of lane %d", shard, l.Lane)
}

// GridHosts are the nodes that may run the grid. One that is leaving the control lane does until its successor has caught up.
func (l *Log) GridHosts() []model.NodeID {
	control := l.Topology.Lanes[model.ControlLane]
	hosts := NodeIDs(control.Replicas)
	for _, leaver := range Leavers(control) {
		if !slices.Contains(l.Topology.Removed, leaver) {
			hosts = append(hosts, model.NodeID(leaver))
		}
	}
	return hosts
}
