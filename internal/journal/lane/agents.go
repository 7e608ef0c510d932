package lane

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/hop"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// An agent runs at its provider's, so its word moves no lead. If it says that it cannot reach the leader, a follower stands in.

// stranded reports whether a node is an agent for which one must.
func (l *Lane) stranded(node model.NodeID) bool {
	return node.Role() == model.Agent && l.links.Fails(node, l.log.Leader)
}

// findWay is called with each word of a node's reach.
func (l *Lane) findWay(node model.NodeID) {
	self := l.env.Self().Node
	way := hop.Way{Agent: node, Leader: self}
	switch via := l.env.Via(node); {
	case !l.stranded(node):
		if via == 0 {
			return
		}
	case l.log.Leader != self:
		way.Leader, way.Via = l.log.Leader, self
	default:
		able := l.links.WaysOf(node)
		if len(able) == 0 {
			return
		}
		if way.Via = via; !slices.Contains(able, via) {
			way.Via = able[node.Number()%len(able)]
		}
		defer l.env.Send(actor.Addr{Node: node, Port: actor.PortMain}, &meshpb.Leader{Node: uint32(way.Via), Term: l.log.Raft.Term()})
	}
	l.env.Set(way)
	l.env.Send(l.log.Local(actor.PortMain), way)
}

// standIn handles a stranded agent's message, and reports whether it was one that the leader is to have.
func (l *Lane) standIn(from actor.Addr, msg any) bool {
	if l.log.Leader == l.env.Self().Node || !l.stranded(from.Node) {
		return false
	}
	switch msg.(type) {
	case *meshpb.Offer, *meshpb.GetTime, *meshpb.ClockSample:
		l.env.Pass(from, l.log.Leader, msg)
		return true
	}
	return false
}

// answerWhoLeads answers directly, which is how a link is found to be mended. Only the leader tells a stranded agent where to turn.
func (l *Lane) answerWhoLeads(from actor.Addr, m *meshpb.WhoLeads) {
	l.links.Note(from.Node, m.Unreached)
	l.findWay(from.Node)
	answer := &meshpb.Leader{Node: uint32(l.log.Leader), Term: l.log.Raft.Term()}
	if l.stranded(from.Node) {
		answer.Node = 0
	}
	l.askers.add(from)
	l.env.Env.Send(from, answer)
}
