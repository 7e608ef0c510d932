package replica

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A census may need every voter, so one cut link would block a start. Its messages, and those that copy a log, therefore
// also go through a third replica. To both ends that is only a slower link. Raft's own messages never take it.

// detourAfter this long without an answer, a census tries the other replicas' links.
const detourAfter = 300 * time.Millisecond

func mayDetour(m *meshpb.ReplicaMessage) bool {
	return m.GetProbe() != nil || m.GetReport() != nil || m.GetRepairRequest() != nil || m.GetRepair() != nil
}

// probeAround asks a voter that does not answer through each peer that does.
func (g *Group) probeAround(p *peer) {
	since := min(g.guard.probedAt, g.now-detourAfter)
	if since < g.guard.started || p.reportedSince(since) != nil {
		return
	}
	for _, via := range g.peers {
		if via != p && via.via == 0 && via.reportedSince(since) != nil {
			g.detour(via.node, p, g.headed(p, g.newProbe()))
		}
	}
}

func (g *Group) detour(via model.NodeID, p *peer, m *meshpb.ReplicaMessage) {
	g.sendDetour(via, &meshpb.Detour{From: uint32(g.self), To: uint32(p.node), Message: m})
}

func (g *Group) sendDetour(to model.NodeID, d *meshpb.Detour) {
	g.env.Send(g.addressOf(to), &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Detour{Detour: d}})
}

func (g *Group) receiveDetour(sender model.NodeID, d *meshpb.Detour) {
	switch from, to := model.NodeID(d.From), model.NodeID(d.To); {
	case !mayDetour(d.Message) || from.Role() != model.Journal || to.Role() != model.Journal || from == g.self || from == to:
	case to == g.self:
		// An answer goes back the same way. Later messages do only if the link stays silent.
		p := g.peer(from)
		p.via = sender
		if g.receive(p, d.Message); g.now < p.directUntil {
			p.via = 0
		}
	case from == sender:
		g.sendDetour(to, d)
	}
}
