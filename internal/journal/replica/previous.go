package replica

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Replicas of the last release report no standing. They judge the leader themselves, and ask it for the lead.

// OfThisRelease reports whether another replica has reported a standing since it last started.
func (g *Group) OfThisRelease(node model.NodeID) bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool {
		return p.node == node && p.report.GetFromRun() == p.run && p.report.GetReport().GetStanding() != nil
	})
}

// previousStanding never makes such a replica look faster or emptier than the leader. It would give the lead back to the preferred one.
func previousStanding(p *peer, leader *meshpb.Standing) *meshpb.Standing {
	sick := p.full || p.stuck || leader.Sick && !p.report.GetReport().GetReachesWriters()
	return &meshpb.Standing{Sick: sick, Delay: int64(max(time.Duration(leader.Delay), p.ackCost()))}
}

// yieldToPrevious gives the lead to one that asks, which would otherwise take it.
func (g *Group) yieldToPrevious() {
	at := slices.IndexFunc(g.peers, func(p *peer) bool { return p.asksIn == g.term && isVoter(g.members, p.node) })
	if at >= 0 && g.lead.successor == 0 {
		g.handOver(g.peers[at].node, g.lead.review.judge.Memory)
	}
}
