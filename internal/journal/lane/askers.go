package lane

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askers are the actors that have ever looked for the leader at this replica.
type askers map[actor.Addr]bool

// add leaves out a port that serves a single request. Each is new, and is gone once it has its answer.
func (a askers) add(asker actor.Addr) {
	if asker.Port < actor.PortTemporary {
		a[asker] = true
	}
}

// announceLead tells producers of a new leader, even those with nothing to send. Otherwise
// each step of a route would try the old leader, and wait for its silence in turn.
func (l *Lane) announceLead() {
	for _, node := range l.log.Topology.Nodes {
		l.askers.add(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortGateway})
	}
	news := &meshpb.Leader{Node: uint32(l.env.Self().Node), Term: l.log.Raft.Term()}
	inOrder := func(a, b actor.Addr) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Port, b.Port)) }
	for _, asker := range slices.SortedFunc(maps.Keys(l.askers), inOrder) {
		l.env.Send(asker, news)
	}
}
