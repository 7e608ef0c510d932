package replica

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/leads"
)

// A leader polls its followers, and each poll has them survey the other voters. So each report says how
// its sender would do as the leader. Package leads ranks those, and says when to hand over.

const (
	// After news that may be worth a move, polls begin fastestPoll apart, and slow down to slowestPoll.
	fastestPoll, slowestPoll = 40 * time.Millisecond, time.Second
	newsFor                  = 500 * time.Millisecond
	// namedFor is how long the topology's new choice of a leader holds, if it cannot be obeyed at once.
	namedFor = time.Minute
	// heavyPatience gives the leader of a heavy lane time to share its sending, before it counts as slow.
	heavyPatience = time.Second
	// Where all machines stall for longer than a pulse, a leader must be slow for starvedFactor times the excess.
	starvedFactor = 100
)

func pollGap(sinceNews time.Duration) time.Duration {
	return min(max(fastestPoll, sinceNews/2), slowestPoll)
}

// Advice is what a leader's lane knows of the replicas, and Raft cannot see.
type Advice struct {
	// Stranded is as in leads.Replica.
	Stranded map[model.NodeID]int
	// Patience is how long a lead of one must last to be believed.
	Patience time.Duration
}

// review is a leader's work on who should lead.
type review struct {
	judge  leads.Judge
	advice Advice
	at     time.Duration
	// newsAt is when something last changed that may be worth a move, and delay is the leader's own at the last poll.
	newsAt, polledAt, delay time.Duration
}

// wishes are the topology's.
type wishes struct {
	zone []model.NodeID
	// Config.Preferred is to be handed the lead until namedUntil.
	namedUntil time.Duration
}

// Advise holds until the next call or term.
func (g *Group) Advise(advice Advice) { g.lead.review.advice = advice }

// SetPreferred changes Config.Preferred, and names the replicas that should lead if any of them can. None stands for all.
func (g *Group) SetPreferred(node model.NodeID, zone ...model.NodeID) {
	if g.config.Preferred != 0 && g.config.Preferred != node && g.leader != node {
		g.wishes.namedUntil = g.env.Uptime() + namedFor
	}
	g.config.Preferred, g.wishes.zone = node, zone
}

// noteReign is called at each change of the role, leader or term.
func (g *Group) noteReign() {
	g.endTakeover()
	g.config.Holdings.Hold(g.config.Lane, 0)
	if g.leader == g.config.Preferred {
		g.wishes.namedUntil = 0
	} else if g.leader == g.self && g.last.index == 0 { // The first topology is a new choice too.
		g.wishes.namedUntil = g.now + namedFor
	}
	if g.leader == g.self {
		g.lead.review = review{judge: leads.NewJudge(g.now, g.handover.memoryAt(g.now), uint64(g.config.Lane)<<32+g.term), newsAt: g.now}
	}
}

// survey probes the other voters, whose reports measure the way to them.
func (g *Group) survey() {
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self {
			p := g.peer(node)
			if g.probe(p); p.reportedSince(p.surveyedAt) != nil {
				p.surveyedAt = g.now
			}
		}
	}
}

// answersSurveys reports whether a peer does so directly, and about as soon as it used to.
func (g *Group) answersSurveys(p *peer) bool {
	return p.via == 0 && p.report != nil && (p.reportedSince(p.surveyedAt) != nil || g.now < p.surveyedAt+2*p.roundTrip+fastestPoll/2)
}

// ownStanding is this replica's, with the help of the peers that pass a test.
func (g *Group) ownStanding(reaches func(*peer) bool) *meshpb.Standing {
	cost := func(p *peer) time.Duration { return p.costAfter(p.briefTrip) }
	delay := g.commitCostBy(cost, func(p *peer) bool { return !p.full && !p.stuck && reaches(p) })
	return &meshpb.Standing{
		Sick: delay == never || !g.config.Log.Writable() || g.diskStuck(), Delay: int64(min(delay, fullDisk)),
		Held: g.config.Holdings.Besides(g.config.Lane), Cores: uint32(g.config.Holdings.Cores),
	}
}

func (g *Group) addStanding(report *meshpb.ReplicaReport) {
	own := g.ownStanding(g.answersSurveys)
	report.Standing = own
	if g.leader != 0 && g.leader != g.self {
		// Before its first survey has been answered, a follower has only its older measures.
		report.LeaderSlow = leads.Worse(g.peer(g.leader).latestCost(), g.commitCost(func(p *peer) bool { return p.node != g.leader }))
	}
}

func (g *Group) receiveProbe(p *peer, m *meshpb.ReplicaMessage) {
	g.leaveTermsBefore(m.GetProbe().GetLeastTerm())
	if g.send(p, g.report(m.GetStamp())); m.GetProbe().GetSurvey() {
		g.survey()
	}
}

// table lists the followers in an order that differs by lane, so that the lanes of one slow node go to different ones.
func (g *Group) table() leads.Table {
	row := func(node model.NodeID, s *meshpb.Standing) leads.Replica {
		return leads.Replica{
			Node: node, Sick: s.Sick, Stranded: g.lead.review.advice.Stranded[node], Delay: time.Duration(s.Delay), Held: s.Held, Cores: int(s.Cores),
			Away:  len(g.wishes.zone) > 0 && !slices.Contains(g.wishes.zone, node),
			Named: node == g.config.Preferred && g.now < g.wishes.namedUntil,
		}
	}
	own := g.ownStanding(g.following)
	// Both a round trip and the news of a write wait in the backlog, which is measured late.
	t := leads.Table{Leader: row(g.self, own), Weight: leads.Weight(g.weight.bytesPerS), Load: 3 * g.work.backlog.worst()}
	t.Leader.Unwanted = g.lead.mayLeave && !g.isWanted(g.self)
	keepingUp, voters := g.keepingUp(), without(g.members, g.self).GetVoters()
	for i := range voters {
		p := g.peer(model.NodeID(voters[(i+int(g.config.Lane))%len(voters)]))
		if p.report.GetFromRun() != p.run {
			g.lead.review.newsAt = max(g.lead.review.newsAt, p.runSince)
		} else if report := p.report.GetReport(); report.GetStanding() != nil && keepingUp[p.node] && g.isWanted(p.node) && p.via == 0 {
			t.Others = append(t.Others, row(p.node, report.Standing))
		}
	}
	return t
}

// starvedPatience is long where even the most punctual follower has lately stalled. Its turn to be slow will then come.
func (g *Group) starvedPatience(others []leads.Replica) time.Duration {
	late := baseGrace
	for _, other := range others {
		late = min(late, g.peer(other.Node).lateness)
	}
	return starvedFactor * (late - pulseEvery)
}

// reviewLead is a leader's duty. It wakes a quiet lane only while there is news.
func (g *Group) reviewLead() {
	r := &g.lead.review
	if g.now < r.newsAt+newsFor {
		defer func() { g.wakeBy(r.at + fastestPoll) }()
	}
	if g.now < r.at+steerGap {
		return
	}
	r.at = g.now
	t := g.table()
	g.config.Holdings.Hold(g.config.Lane, t.Weight)
	patience := leads.Patience{leads.Slow: max(2*(g.grace()-baseGrace), g.starvedPatience(t.Others))}
	if !slices.ContainsFunc(t.Others, func(x leads.Replica) bool { return x.Stranded+1 < t.Leader.Stranded }) {
		patience[leads.Stranded] = r.advice.Patience
	}
	if g.weight.heavy.passed {
		patience[leads.Slow] = max(patience[leads.Slow], heavyPatience)
	}
	verdict := r.judge.Review(g.now, t, patience)
	if verdict.Due {
		// The report must rest on a survey that was made after the harm began, and must still be true.
		p := g.peer(verdict.Best.Node)
		if p.reportedSince(max(verdict.Since+fastestPoll/2, g.now-2*fastestPoll-2*p.roundTrip)) != nil {
			g.logger.Info("handing over the lead", "to", p.node, "because", verdict.Reason.String(), "delay", t.Leader.Delay, "its_delay", verdict.Best.Delay)
			g.handOver(p.node, r.judge.Moved(verdict))
			return
		}
	}
	if verdict.Fresh || verdict.Due || leads.Worse(t.Leader.Delay, r.delay) {
		r.newsAt = g.now
		g.wakeBy(g.now + fastestPoll)
	}
	if g.now+steerGap/4 >= r.polledAt+pollGap(g.now-r.newsAt) {
		r.polledAt, r.delay = g.now, t.Leader.Delay
		for _, voter := range without(g.members, g.self).GetVoters() {
			m := g.newProbe()
			m.GetProbe().Survey = true
			g.send(g.peer(model.NodeID(voter)), m)
		}
	}
}
