package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/journal/leads"
)

// A delay beyond the grace begins as a silence, and so causes an election, unless the followers were held up just then. The leader would
// need three such delays to hand over. So followers that agree depose it, though not twice within a minute, as it may only be loaded.

// takeoverAfter is how long every message of the leader must be that late.
const takeoverAfter = 100 * time.Millisecond

// takeover is a follower's view of such a leader. since is 0 for any other.
type takeover struct{ since, surveyedAt, delay time.Duration }

func (g *Group) checkTakeover() {
	t := &g.takeover
	if g.role != raft.StateFollower || g.leader == 0 {
		return
	}
	leader := g.peer(g.leader)
	if leader.roundTrip <= g.grace()+3*leader.backlog || g.weight.heavy.passed || g.handover.memoryAt(g.now).Uncured[leads.Slow] > 0 {
		*t = takeover{}
		return
	}
	if t.delay = leader.roundTrip; t.since == 0 {
		t.since = g.now
	}
	if g.reached(t.surveyedAt + pollGap(t.surveyedAt-t.since)) {
		t.surveyedAt = g.now
		g.survey()
	}
	own := g.commitCost(func(p *peer) bool {
		return p != leader && p.latestCost() < t.delay/shunFactor && p.reportedSince(t.surveyedAt-fastestPoll).GetReport().GetLeaderSlow()
	})
	if own < t.delay/shunFactor && g.reached(t.since+takeoverAfter+g.vote.stagger) && g.canCampaign() {
		g.logger.Warn("taking over from a slow leader", "leader", g.leader, "its_delay", t.delay)
		g.campaignAtOnce()
	}
}

// endTakeover has every follower that saw the delay remember the move, as a handover would.
func (g *Group) endTakeover() {
	if g.takeover.since != 0 && g.vote.deliberate == g.term {
		g.handover = handover{at: g.now}
		g.handover.memory.Moves[leads.Slow], g.handover.memory.Uncured[leads.Slow] = 1, g.takeover.delay
	}
	g.takeover = takeover{}
}
