package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// baseGrace is how late a leader's heartbeat may be. It doubles while elections are frequent.
	baseGrace = 150 * time.Millisecond
	// shortGrace takes its place on punctual machines.
	shortGrace = 30 * time.Millisecond
	// graceMargin is what the grace leaves beyond the worst lateness.
	graceMargin = 20 * time.Millisecond
	// staggerStep separates the followers' campaigns, so that they rarely split a vote.
	staggerStep = 25 * time.Millisecond
	// Once a majority has compared logs after a leader's connection ended, the rest get stragglersWithin.
	stragglersWithin = 8 * time.Millisecond
	// voteLifetime is how long a candidate counts votes. The guard's safety rests on it.
	voteLifetime = 2500 * time.Millisecond
	// stallThreshold is how late a timer must be to show that this process was not running.
	stallThreshold = 50 * time.Millisecond
	// One that is later than stutter excuses the leader for as long again, once in each silence.
	stutter = 4 * time.Millisecond

	// A candidate is shunned if it takes over sluggish, and shunFactor times as long as the others would.
	sluggish   = 50 * time.Millisecond
	shunFactor = 3
	// shunFor is how long a lane goes without a leader before such a candidate will do.
	shunFor = time.Second

	electionMemory = 5 * time.Second
)

// backoff doubles a wait while events keep coming, and forgets one of them at a time.
type backoff struct{ clearAt time.Duration }

const (
	freeEvents   = 2
	maxDoublings = 4
)

func (b *backoff) note(now, memory time.Duration) {
	b.clearAt = min(max(b.clearAt, now)+memory, now+(freeEvents+maxDoublings+1)*memory)
}

func (b *backoff) stretch(wait, now, memory time.Duration) time.Duration {
	return wait << min(max((b.clearAt-now)/memory+1-freeEvents, 0), maxDoublings)
}

// election is when and why a replica that does not lead will campaign.
type election struct {
	at                time.Duration
	stagger           time.Duration
	leaderDue         time.Duration // its next heartbeat; 0 until this term's first
	leaderOverdue     time.Duration // from when it will vote for another
	canvassed, ranked bool          // since the leader fell silent, it has asked for the others' logs, and taken its place in line
	invitedUntil      time.Duration // the leader has asked it to take over
	standingSince     time.Duration
	askedAt           time.Duration // when it last asked for pre-votes
	stalledUntil      time.Duration // silence proves nothing until then
	excused           bool          // a stutter has counted in this silence
	suitors           []suitor
	deliberate        uint64    // the latest term that began by a handover or takeover
	orphaned          uint64    // the latest to follow a leader whose connection had ended
	deposer           *position // the log of a candidate that has just ended the term
	nearMissAt        time.Duration
	recent            backoff
	lateness          lateness // of its own timers, which it states when it leads
	beatsLate         lateness // soon forgotten, since a pre-vote already guards against one poor link
}

// suitor is a request for a pre-vote that came a little before this replica gave its leader up.
type suitor struct {
	request *raftpb.Message
	until   time.Duration
}

func (g *Group) grace() time.Duration { return g.vote.recent.stretch(baseGrace, g.now, electionMemory) }

// leaderGrace is how late the present leader's next heartbeat may be.
func (g *Group) leaderGrace() time.Duration {
	if g.now < g.vote.recent.clearAt {
		return g.grace()
	}
	worst := max(g.vote.beatsLate.recent(g.now), g.peer(g.leader).lateness)
	return min(max(shortGrace, worst+graceMargin), baseGrace)
}

// age is the clock by which votes expire. Unlike the uptime, it counts a machine's sleep.
func (g *Group) age() time.Duration { return g.now + g.env.Slept() }

func (g *Group) noteElection(term uint64) {
	g.vote.invitedUntil, g.vote.leaderDue, g.vote.standingSince, g.vote.canvassed = 0, 0, g.age(), false
	if term != g.vote.deliberate && term != g.vote.orphaned {
		g.vote.recent.note(g.now, electionMemory)
		if g.role == raft.StateLeader {
			g.vote.lateness.noteDeposed(g.now)
		}
	}
}

// noteLateness gives peers time to be heard after this process was paused or starved.
func (g *Group) noteLateness(late time.Duration) {
	if late > stallThreshold {
		g.vote.stalledUntil = g.now + stallThreshold
	} else if late > stutter && !g.vote.excused {
		g.vote.stalledUntil, g.vote.excused = max(g.vote.stalledUntil, g.now+max(late, pulseEvery)), true
	}
	if late <= baseGrace { // no grace would have covered more
		g.vote.lateness.note(g.now, late)
	}
	g.noteNearMiss(late)
}

// noteNearMiss counts a delay that used up most of the grace as an election. Otherwise
// the grace of a starved machine would shrink back until elections began again.
func (g *Group) noteNearMiss(late time.Duration) {
	// One stall makes both a timer and a heartbeat late, and counts once.
	if late > max(g.grace()/3, baseGrace*2/3) && g.now-late >= g.vote.nearMissAt {
		g.vote.nearMissAt = g.now
		g.vote.recent.note(g.now, electionMemory)
	}
}

// stagger is how long this replica leaves to better candidates: first those known to have longer logs, then the
// preferred leader, then the others in an order that differs by lane, and last those with poor disks.
func (g *Group) stagger() time.Duration {
	line := without(g.members, g.config.Preferred).GetVoters()
	turn := int(g.config.Lane) % max(len(line), 1)
	line = slices.Concat([]uint32{uint32(g.config.Preferred)}, line[turn:], line[:turn])
	rank, ahead := 0, true
	for _, node := range convert(line, nodeID) {
		if ahead = ahead && node != g.self; node == g.self || node == g.leader || !isVoter(g.members, node) || g.peer(node).closed {
			continue
		}
		log := g.last
		if m := g.peer(node).reportedSince(g.vote.leaderDue); g.vote.canvassed && m.GetProven() {
			log = position{m.GetReport().GetLastTerm(), m.GetReport().GetLastIndex()}
		}
		if g.last.before(log) || ahead && log == g.last {
			rank++
		}
	}
	wait := time.Duration(rank) * staggerStep
	if rank > 0 || g.leader == 0 {
		wait += time.Duration(g.env.Rand().Int64N(int64(staggerStep / 3)))
	}
	if g.writeCost() > sluggish {
		wait += 4 * staggerStep
	}
	return wait
}

func (g *Group) heardLeader(beat time.Duration) {
	if g.vote.leaderDue != 0 {
		g.vote.beatsLate.note(g.now, g.now-g.vote.leaderDue)
		g.noteNearMiss(g.now - g.vote.leaderDue)
	}
	g.vote.leaderDue, g.vote.excused = g.now+min(beat, quietBeat), false
	g.vote.leaderOverdue = g.vote.leaderDue + g.leaderGrace()
	g.vote.at = g.vote.leaderOverdue + g.vote.stagger
	if g.vote.canvassed {
		g.vote.canvassed = false
		g.vote.stagger = g.stagger()
	}
}

// noteClosed has a follower canvass at once if its leader's connection has ended. Should the leader be well, the others deny their pre-votes.
func (g *Group) noteClosed(node model.NodeID) {
	if !isMember(g.members, node) {
		return
	}
	v := &g.vote
	if g.peer(node).closed = true; node == g.leader {
		v.leaderDue, v.leaderOverdue = g.now, min(v.leaderOverdue, g.now+shortGrace)
		v.canvassed, v.ranked, v.orphaned = true, false, g.term+1
		g.survey()
	}
}

// canvass uses the wait for a silent leader to compare logs, so that the longest stands first and no delivered entry is lost.
func (g *Group) canvass() {
	v := &g.vote
	if g.leader == 0 || v.leaderDue == 0 || !isVoter(g.members, g.self) {
		return
	}
	if !v.canvassed && g.reached((v.leaderDue+v.leaderOverdue)/2) {
		v.canvassed, v.ranked = true, false
		g.survey()
	}
	answered := func(p *peer) bool { return p.reportedSince(v.leaderDue) != nil }
	if g.peer(g.leader).closed && g.quorum(g.members, answered) {
		v.leaderOverdue = min(v.leaderOverdue, g.now+stragglersWithin)
		if !slices.ContainsFunc(g.peers, func(p *peer) bool { return isVoter(g.members, p.node) && p.node != g.self && !p.closed && !answered(p) }) {
			v.leaderOverdue = min(v.leaderOverdue, g.now)
		}
	}
	if v.canvassed && !v.ranked && g.reached(v.leaderOverdue) {
		v.ranked, v.stagger = true, g.stagger()
		v.at = v.leaderOverdue + v.stagger
	}
}

// restartElectionTimer leaves time for the election or the leader that has just shown itself.
func (g *Group) restartElectionTimer() {
	g.vote.stagger = g.stagger()
	wait := g.grace()
	if g.role == raft.StatePreCandidate {
		wait /= 3 // asking again costs nothing, and no disk is involved
	} else {
		wait += 2 * min(g.diskDelay(), voteLifetime/4)
	}
	g.vote.at = g.now + wait + g.vote.stagger
}

func (g *Group) receiveCandidacy(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgPreVote && (g.outranks(m) || g.shuns(g.peer(model.NodeID(m.GetFrom())))) {
		return
	}
	if len(m.GetContext()) > 0 && m.GetTerm() > g.term {
		g.vote.deliberate = m.GetTerm()
	}
	// A late message of the leader must not undo a pre-vote: the candidate has left the term, and can no longer follow.
	backed := m.GetType() == raftpb.MsgVote && g.now < g.peer(model.NodeID(m.GetFrom())).backedUntil
	if g.role == raft.StateFollower && ((backed || m.GetFrom() == uint64(g.leader)) && m.GetTerm() > g.term || g.now >= g.vote.leaderOverdue) {
		g.forgetLeader()
	}
	if m.GetType() == raftpb.MsgPreVote && g.role == raft.StateFollower && g.leader != 0 {
		g.vote.suitors = append(g.vote.suitors, suitor{m, g.now + baseGrace/3})
	}
	deposed := m.GetType() == raftpb.MsgVote && m.GetTerm() > g.term && g.role != raft.StateLeader
	g.step(m)
	if deposed {
		g.vote.deposer = &position{m.GetLogTerm(), m.GetIndex()}
	}
}

// answerSuitors spares the first in line from asking again because the others' waits end a little after its own.
func (g *Group) answerSuitors() {
	v := &g.vote
	v.suitors = slices.DeleteFunc(v.suitors, func(s suitor) bool { return s.until < max(g.now, v.leaderOverdue) })
	if waiting := v.suitors; len(waiting) > 0 && g.reached(v.leaderOverdue) {
		v.suitors = nil
		for _, s := range waiting {
			g.receiveCandidacy(s.request)
		}
	}
}

// outranks settles which of two replicas goes on when their requests for pre-votes cross. If
// each backed the other they would split the vote. Raft settles it unless their logs are equal.
func (g *Group) outranks(rival *raftpb.Message) bool {
	return g.role == raft.StatePreCandidate && g.now < g.vote.askedAt+staggerStep &&
		g.last == position{rival.GetLogTerm(), rival.GetIndex()} && uint64(g.self) < rival.GetFrom()
}

// shuns reports whether a candidate is so slow that it would be replaced at once.
// A leader that was deposed for being slow has the best log, and would otherwise often win.
func (g *Group) shuns(candidate *peer) bool {
	cost := candidate.latestCost()
	if cost <= sluggish || !g.guard.proven || g.now > g.vote.leaderOverdue+shunFor {
		return false
	}
	return g.commitCost(func(p *peer) bool { return p != candidate && p.proven && g.now-p.heardAt < shunFor }) < cost/shunFactor
}

// forgetLeader ends the lease during which Raft ignores candidates, without putting off a campaign.
func (g *Group) forgetLeader() {
	if at := g.vote.at; g.leader != 0 {
		g.command(raftpb.MsgForgetLeader)
		g.vote.at = at
	}
}

// canCampaign also requires all committed entries to be applied, or Raft would read them back to look for changes of members.
func (g *Group) canCampaign() bool {
	return g.guard.proven && g.applied == g.commit && isVoter(g.members, g.self) && !g.lostSuffix() && g.knowsEarlierChanges()
}

func (g *Group) checkElection() {
	// The old leader is gone, and the candidate is behind: waiting for it to fail would only waste time.
	// Only now does last include the entries that came along with its request.
	if rival := g.vote.deposer; rival != nil && g.leader == 0 && rival.before(g.last) {
		g.vote.at = g.now + g.vote.stagger/4
	}
	g.vote.deposer = nil
	g.canvass()
	g.answerSuitors()
	if g.now < g.vote.invitedUntil && g.canCampaign() {
		g.campaignAtOnce()
	}
	if !g.reached(max(g.vote.at, g.vote.stalledUntil+g.vote.stagger)) {
		return
	}
	g.forgetLeader()
	if g.canCampaign() {
		g.vote.askedAt, g.fencing.votes = g.now, nil
		g.command(raftpb.MsgHup)
		g.restartElectionTimer()
		g.wakeBy(g.vote.at)
	} else {
		g.wakeBy(g.now + slowProbeInterval) // what it lacks arrives as a message
	}
}

// campaignAtOnce skips the pre-vote and overrides the voters' leases.
func (g *Group) campaignAtOnce() {
	g.vote.invitedUntil, g.vote.deliberate = 0, g.term+1
	g.command(raftpb.MsgTimeoutNow)
	g.wakeBy(g.vote.at)
}
