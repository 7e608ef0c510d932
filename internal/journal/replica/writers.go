package replica

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A replica whose disk is full or stuck still answers heartbeats. So a leader that has lost some links may keep a majority of followers,
// and yet commit no input. It stays only if no follower reaches more, since it can still answer reads and free full disks.

// reachedWithin is how recent the answers must be that show whom a replica reaches.
const reachedWithin = 3 * quietBeat

func (p *peer) writes() bool { return !p.full && !p.stuck }

func (g *Group) takesInputs() bool { return g.config.Log.Writable() && !g.diskStuck() }

// reachesWriters reports whether this replica's own disk takes inputs, and with those of the peers that pass a test, a majority's do.
func (g *Group) reachesWriters(reaches func(*peer) bool) bool {
	return g.takesInputs() && g.quorum(g.members, func(p *peer) bool { return p.writes() && reaches(p) })
}

func (g *Group) answersDirectly(p *peer) bool {
	return p.via == 0 && p.reportedSince(g.now-reachedWithin) != nil
}

// checkWriters is a leader's duty at each heartbeat.
func (g *Group) checkWriters() {
	var others []*peer
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self {
			others = append(others, g.peer(node))
		}
	}
	if g.lead.successor != 0 || g.takesInputs() && !slices.ContainsFunc(others, func(p *peer) bool { return g.following(p) && !p.writes() }) {
		return
	}
	ask, content := g.now >= g.lead.surveyAt, g.reachesWriters(g.following)
	if ask {
		g.lead.surveyAt = g.now + quietBeat/2
	}
	cutOff := !content && slices.ContainsFunc(others, func(p *peer) bool { return !g.following(p) })
	for _, p := range others {
		if ask && p.writes() {
			m := g.newProbe()
			m.GetProbe().Survey = true
			g.send(p, m)
		}
		switch able := p.proven && g.following(p) && g.answersDirectly(p) && p.report.GetReport().GetReachesWriters(); {
		case !able && content:
			p.unfitAt = g.now
		case able && cutOff:
			g.logger.Warn("handing over to a replica that reaches more sound disks", "successor", p.node)
			g.handOver(p.node)
			return
		}
	}
}

func (g *Group) receiveProbe(p *peer, m *meshpb.ReplicaMessage) {
	g.leaveTermsBefore(m.GetProbe().GetLeastTerm())
	if g.send(p, g.report(m.GetStamp())); m.GetProbe().GetSurvey() {
		g.survey()
	}
}
