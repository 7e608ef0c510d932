package lane

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askers are the nodes that have ever looked for the leader at this replica, with their ports.
// A worker is among them from its first offer to the lane, through its roll calls.
type askers map[model.NodeID]actor.Port

// announceLead tells producers of a new leader, even those with nothing to send. Otherwise
// each step of a route would try the old leader, and wait for its silence in turn.
func (l *Lane) announceLead() {
	for _, node := range l.Topology.Nodes {
		l.askers[model.NodeID(node.Id)] = actor.PortGateway
	}
	news := &meshpb.Leader{Node: uint32(l.env.Self().Node), Term: l.raft.Term()}
	for _, node := range slices.Sorted(maps.Keys(l.askers)) {
		l.env.Send(actor.Addr{Node: node, Port: l.askers[node]}, news)
	}
}
