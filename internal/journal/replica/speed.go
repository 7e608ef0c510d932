package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A slow leader is a poor judge of itself, and slow to say so, so its followers decide. Every message measures
// the round trip and states the sender's disk delay. A follower that finds its leader slow probes the other
// voters, and takes over if a majority without the leader agrees and could commit several times faster.

const (
	slowLeader = 50 * time.Millisecond
	// slowFor is how long the leader must stay slow. It doubles while takeovers or elections are frequent.
	slowFor = 100 * time.Millisecond
	// speedup is how much faster a follower must be, so that a load that slows every node moves nothing.
	speedup        = 3
	takeoverMemory = 15 * time.Second

	surveyInterval = 40 * time.Millisecond
	// fullDisk stands for the delay of a disk that has no room.
	fullDisk = 10 * time.Second
)

type speed struct {
	slow                bool
	slowSince, surveyAt time.Duration
	noBetterAt          time.Duration // when this replica last had no clear advantage
	takeoverTerm        uint64
	recent              backoff
	strain              strain
}

func (g *Group) writeCost() time.Duration {
	if !g.config.Log.Writable() {
		return fullDisk
	}
	return g.diskDelay()
}

// ackCost is how long the peer takes to acknowledge an entry.
func (p *peer) ackCost() time.Duration {
	if p.full {
		return fullDisk
	}
	return p.roundTrip + p.diskDelay
}

// commitCost is how long this replica would take to commit with the help of those peers, or never if they are too few.
func (g *Group) commitCost(helps func(*peer) bool) time.Duration {
	var acks []time.Duration
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self && helps(g.peer(node)) {
			acks = append(acks, g.peer(node).ackCost())
		}
	}
	slices.Sort(acks)
	switch needed := majority(g.members) - 1; {
	case needed == 0:
		return g.writeCost()
	case needed > len(acks):
		return never
	default:
		return max(g.writeCost(), acks[needed-1])
	}
}

// asFastAsLeader is a leader's test of a peer. It is well short of what starts a takeover, so the lead does not bounce back.
func (g *Group) asFastAsLeader(p *peer) bool {
	return p.ackCost() <= slowLeader/2 || p.ackCost()*2/3 <= g.commitCost(g.following)
}

func (g *Group) checkSpeed() {
	s := &g.speed
	if g.role != raft.StateFollower || g.leader == 0 || !isVoter(g.members, g.self) {
		return
	}
	leaderCost := g.unexplained(g.peer(g.leader))
	if leaderCost <= slowLeader {
		s.slow = false
		return
	}
	if !s.slow {
		s.slow, s.slowSince, s.surveyAt = true, g.now, g.now+surveyInterval
	}
	// A lane that is slow for good is surveyed less and less often.
	interval := min(max(surveyInterval, (g.now-s.slowSince)/10), slowProbeInterval)
	if g.reached(s.surveyAt) {
		for _, voter := range g.members.GetVoters() {
			if node := model.NodeID(voter); node != g.self {
				g.probe(g.peer(node))
			}
		}
		s.surveyAt = g.now + interval
		g.wakeBy(s.surveyAt)
	}
	ownCost := g.commitCost(func(p *peer) bool {
		return p.node != g.leader && p.reportedSince(g.now-2*interval).GetReport().GetLeaderSlow()
	})
	if ownCost >= leaderCost/speedup {
		s.noBetterAt = g.now
		return
	}
	// The advantage must outlast a few of this replica's own commits, or it may be one unlucky write.
	patience := max(s.recent.stretch(slowFor, g.now, takeoverMemory), g.vote.recent.stretch(slowFor, g.now, electionMemory))
	if g.reached(max(s.slowSince+patience+g.vote.stagger, s.noBetterAt+speedup*ownCost)) && g.canCampaign() {
		g.logger.Warn("taking over from a slow leader", "leader", g.leader, "its_delay", leaderCost, "own_delay", ownCost)
		g.noteTakeover()
		s.takeoverTerm = g.term + 1
		g.campaignAtOnce()
	}
}
