package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A leader cannot tell its own slow link from slow followers, so its followers judge it, against each other. One that
// could commit clearly faster, with a majority that agrees, asks for the lead. It takes it only if no handover comes.

const (
	// slowFor is how long every message of the leader must be slow. It doubles while the lead moves often.
	slowFor = 250 * time.Millisecond
	// sluggishFor is enough when it is slower by sluggish, which noise seldom is.
	sluggishFor = 100 * time.Millisecond
	// slowCommits of its own must pass as well, or a follower's advantage may be a few lucky writes.
	slowCommits = 8
	// After a delay of passingAfter or more has ended by itself, the next must last twice slowFor, for passingMemory.
	passingAfter  = 80 * time.Millisecond
	passingMemory = 30 * time.Second

	// surveyInterval paces a follower's probes of the others while the leader looks slow.
	surveyInterval = 40 * time.Millisecond
	// Otherwise it probes them once both of these have passed.
	resurveyAfter   = time.Second
	resurveyEntries = 100
)

type speed struct {
	verdict
	surveyedAt   time.Duration
	surveyed     uint64 // the commit index then
	takeoverTerm uint64 // the latest that began by replacing a slow leader
	passingUntil time.Duration
	strain       strain
}

// verdict is a follower's view of the present leader.
type verdict struct {
	slow       bool // it is slower than this replica would be, and not from load
	slowSince  time.Duration
	noBetterAt time.Duration // when this replica last had no clear advantage, or no majority for it
	worst      time.Duration
	askedAt    time.Duration
	asksIn     uint64 // the term, while it asks for the lead
}

// findsLeaderSlow leaves out a passing delay.
func (g *Group) findsLeaderSlow() bool {
	return g.speed.slow && g.now-g.speed.slowSince >= surveyInterval/2
}

// survey probes the other voters, whose reports measure the way to them.
func (g *Group) survey() {
	g.speed.surveyedAt, g.speed.surveyed = g.now, g.commit
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self {
			g.probe(g.peer(node))
		}
	}
}

func (g *Group) checkSpeed() {
	s := &g.speed
	if g.role != raft.StateFollower || g.leader == 0 || !isVoter(g.members, g.self) {
		return
	}
	leader := g.peer(g.leader)
	cost, own := leader.latestCost(), g.commitCost(func(p *peer) bool { return p != leader })
	if g.loaded(leader, own) || !worse(cost, own) {
		if s.slow && g.now-s.slowSince >= passingAfter && worse(s.worst, 2*cost) {
			s.passingUntil = g.now + passingMemory
		}
		s.verdict = verdict{}
		if cost > noticeable && g.now >= s.surveyedAt+resurveyAfter && g.commit >= s.surveyed+resurveyEntries {
			g.survey()
		}
		return
	}
	if !s.slow {
		s.verdict = verdict{slow: true, slowSince: g.now, noBetterAt: g.now}
	}
	s.worst = max(s.worst, cost)
	// A lane that is slow for good is surveyed less and less often.
	interval := min(max(surveyInterval, (g.now-s.slowSince)/10), slowProbeInterval)
	if g.reached(max(s.slowSince, s.surveyedAt) + interval) {
		g.survey()
		g.wakeBy(g.now + interval)
	}
	own = g.commitCost(func(p *peer) bool {
		return p != leader && worse(cost, p.latestCost()) && p.reportedSince(g.now-2*interval-2*p.roundTrip).GetReport().GetLeaderSlow()
	})
	if !worse(cost, own) {
		s.noBetterAt, s.asksIn = g.now, 0
		return
	}
	if g.reached(max(s.slowSince+g.patience(leader, own), s.noBetterAt+slowCommits*own)+g.vote.stagger) && g.canCampaign() {
		g.claimLead(leader, own)
	}
}

// patience is how long the leader must have been slow.
func (g *Group) patience(leader *peer, own time.Duration) time.Duration {
	wait := max(g.wary(slowFor), g.vote.recent.stretch(slowFor, g.now, electionMemory))
	switch {
	case g.weight.heavy.passed:
		return max(wait, heavyPatience)
	case g.now < g.speed.passingUntil:
		return max(wait, 2*slowFor)
	case wait == slowFor && leader.ackCost()-own > sluggish:
		return sluggishFor
	default:
		return wait
	}
}

// claimLead asks first, since a takeover loses the entries that the leader has yet to deliver.
func (g *Group) claimLead(leader *peer, own time.Duration) {
	s := &g.speed
	if s.asksIn == 0 {
		g.logger.Warn("asking a slow leader to hand over", "leader", g.leader, "its_delay", leader.latestCost(), "own_delay", own)
		s.asksIn, s.askedAt = g.term, g.now
		g.probe(leader)
	}
	// A delay beyond any grace would have caused an election, had it been noticed at its onset.
	silenced := leader.roundTrip > baseGrace && g.patience(leader, own) == sluggishFor
	if silenced || g.reached(s.askedAt+g.handoverTime(leader)) {
		g.logger.Warn("taking over from a slow leader", "leader", g.leader)
		g.campaignAtOnce()
	}
}

// handoverTime is how long a handover to or from a peer may take. It waits for two of the leader's messages.
func (g *Group) handoverTime(p *peer) time.Duration {
	return min(g.wary(handoverTimeout)+2*p.roundTrip, longestHandover)
}

// yield gives the lead to a follower that asks for it.
func (g *Group) yield() {
	for _, p := range g.peers {
		if p.asksIn == g.term && g.lead.successor == 0 && isVoter(g.members, p.node) {
			g.handOver(p.node)
		}
	}
}

// rate is a leader's test of a peer, against the majority that it commits with.
func (g *Group) rate(p *peer) {
	if !worse(p.ackCost(), g.commitCost(g.following)) {
		p.fastAt = g.now
		return
	}
	if p.unfitAt = g.now; g.now-max(p.fastAt, g.lead.since) >= slowFor {
		p.slowUntil = g.now + probation
	}
}

// Slow reports whether this replica, as leader, has lately found another clearly slower than the majority.
func (g *Group) Slow(node model.NodeID) bool { return g.now < g.peer(node).slowUntil }
