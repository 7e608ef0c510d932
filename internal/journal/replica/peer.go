package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// peer is what a replica knows of another.
type peer struct {
	node model.NodeID
	run  uint64
	// runSince is when a message last came from another run than the one before it.
	runSince time.Duration
	// justRestarted holds until the messages that Raft made for the previous run are out of the way.
	justRestarted bool
	link

	// From its latest message.
	heardAt      time.Duration
	stamp        time.Duration
	lateness     time.Duration
	full, proven bool
	founded      bool
	exhausted    bool
	paused       bool
	stuck        bool

	via         model.NodeID  // who passes on its messages, or 0
	directUntil time.Duration // its own link is taken to work

	terms terms // the latest that this run has reported

	lost   bool // by an operator's word
	closed bool // its connection has ended since its latest message

	report *meshpb.ReplicaMessage // its answer to the latest probe that it answered

	backedUntil time.Duration // it was granted a pre-vote, and may ask for the vote

	// Kept by a leader.
	followedAt time.Duration // when it last sent anything through Raft
	leaderless bool          // that was a request for a pre-vote, so it may not hear this leader
	snapshotAt time.Duration
	spokenAt   time.Duration   // when it was last sent anything
	toldCommit uint64          // by the last append
	news       *raftpb.Message // that append, if it was kept back

	// Kept by a follower.
	held    position      // the last entry that this run has said, as leader, to be on its disk
	probeAt time.Duration // when it may next be asked to show that this run is its latest

	// confirmed is the last index that this replica has confirmed to it.
	confirmed uint64
}

func (g *Group) peer(node model.NodeID) *peer {
	at, found := slices.BinarySearchFunc(g.peers, node, func(p *peer, node model.NodeID) int { return cmp.Compare(p.node, node) })
	if !found {
		g.peers = slices.Insert(g.peers, at, &peer{node: node})
	}
	return g.peers[at]
}

// quorum reports whether this replica and the peers that pass a test are a majority of the voters.
func (g *Group) quorum(members *journalpb.Members, test func(*peer) bool) bool {
	if swapping(members) {
		return g.quorum(&journalpb.Members{Voters: members.FormerVoters}, test) && g.quorum(afterSwap(members), test)
	}
	count := 0
	for _, voter := range members.GetVoters() {
		if node := model.NodeID(voter); node == g.self || test(g.peer(node)) {
			count++
		}
	}
	return count >= majority(members)
}

func majority(members *journalpb.Members) int { return len(members.GetVoters())/2 + 1 }

// send fills in a message's header and sends it.
func (g *Group) send(p *peer, m *meshpb.ReplicaMessage) { g.sendWithin(0, p, m) }

func (g *Group) sendWithin(d time.Duration, p *peer, m *meshpb.ReplicaMessage) {
	if m.GetProbe() == nil && m.GetReport() == nil { // Those stand in for no heartbeat.
		p.spokenAt = g.now
	}
	if g.env.SendWithin(d, g.addressOf(p.node), g.headed(p, m)); p.via != 0 && mayDetour(m) {
		g.detour(p.via, p, m)
	}
}

func (g *Group) headed(p *peer, m *meshpb.ReplicaMessage) *meshpb.ReplicaMessage {
	g.describe(m)
	m.ToRun, m.LossDelay = p.run, int64(p.ownLossDelay)
	if p.run != 0 {
		m.Echo = int64(p.stamp + g.now - p.heardAt)
	}
	return m
}

func (g *Group) describe(m *meshpb.ReplicaMessage) {
	m.FromRun, m.Stamp, m.Term, m.Proven = g.run, int64(g.now), g.term, g.guard.proven && !g.lostSuffix()
	m.DiskPaused = !g.config.Log.Writable() && g.config.Log.AboveReserve()
	m.Founded, m.DiskExhausted = g.guard.founded, g.config.Log.Exhausted()
	m.Backlog, m.Lateness = int64(g.work.backlog.worst()), int64(g.vote.lateness.expected(g.now))
	m.DiskDelay, m.DiskFull, m.DiskStuck = int64(g.diskDelay()), !g.config.Log.Writable(), g.diskStuck()
	m.CommittedIndex, m.CommittedTerm = g.committed.index, g.committed.term
	m.Beat = int64(g.nextWord())
}

func (g *Group) sendRaft(m *raftpb.Message) {
	if answersOwnCommit(m) {
		return
	}
	if m.GetTo() > math.MaxUint32 {
		return // to the stand-in
	}
	p := g.peer(model.NodeID(m.GetTo()))
	if g.shunsAbsent(p.node) && m.GetType() != raftpb.MsgHeartbeat || g.spares(p, m) || g.withholds(p, m) || g.lead.couriers.hold(p, m) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if p.justRestarted {
			return // its commit index assumes the log of the previous run
		}
	case raftpb.MsgReadIndexResp:
		if g.role != raft.StateLeader || m.GetTerm() != g.term {
			return // what this replica let its followers commit is forgotten
		}
		m.Index = new(g.readIndex(m.GetIndex()))
	case raftpb.MsgSnap:
		p.snapshotAt = g.now
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() {
			p.backedUntil = g.now + g.grace() + p.diskDelay
		}
	case raftpb.MsgVoteResp:
		if !m.GetReject() {
			g.restartElectionTimer()
		}
	default:
	}
	g.sendWithin(g.slack(p, m), p, &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Raft{Raft: wireMessage(m)}})
}

func (g *Group) receive(p *peer, m *meshpb.ReplicaMessage) {
	restarted := p.run != m.GetFromRun()
	if restarted {
		if p.run != 0 {
			p.justRestarted = true
			g.forgetProgress(p.node)
		}
		p.run, p.runSince, p.held, p.news = m.GetFromRun(), g.now, position{}, nil
		p.terms = terms{}
		g.beginCensus()
	}
	p.heardAt, p.stamp, p.founded, p.lost = g.now, time.Duration(m.GetStamp()), m.GetFounded(), false
	p.lateness, p.full, p.proven = time.Duration(m.GetLateness()), m.GetDiskFull(), m.GetProven()
	p.paused = m.GetDiskPaused()
	p.exhausted, p.stuck, p.closed = m.GetDiskExhausted(), m.GetDiskStuck(), false
	g.measure(p, m)

	g.learnAbsence(cmp.Or(m.GetProbe().GetAbsence(), m.GetReport().GetAbsence()))
	if g.shunsAbsent(p.node) || g.shunsAbsent(g.self) {
		g.endAbsence()
	}

	if g.diverged(m) {
		if !g.mayBeOutgrown(p) {
			g.tellDiverged(p)
		}
		return
	}
	if m.GetToRun() == g.run {
		g.noteHeld(p, m)
	} else if !suitsAnyRun(m) {
		if m.GetBody() != nil {
			g.send(p, new(meshpb.ReplicaMessage))
		}
		return
	}
	switch body := m.GetBody().(type) {
	case nil:
		if p.node == g.leader && m.GetTerm() == g.term && m.GetBeat() > 0 && !g.shunsAbsent(p.node) {
			g.heardLeader(time.Duration(m.GetBeat()))
		}
	case *meshpb.ReplicaMessage_Raft:
		g.receiveRaft(p, m)
	case *meshpb.ReplicaMessage_Probe:
		g.receiveProbe(p, m)
	case *meshpb.ReplicaMessage_Report:
		g.noteTerm(&p.terms.saved, body.Report.GetSavedTerm())
		g.noteTerm(&p.terms.leftFor, body.Report.GetLeftForTerm())
		if body.Report.GetProbeStamp() >= p.report.GetReport().GetProbeStamp() && validMembers(body.Report.GetMembers()) {
			p.report = m
		}
	case *meshpb.ReplicaMessage_Handover:
		g.receiveHandover(p, m.GetTerm(), body.Handover)
	case *meshpb.ReplicaMessage_RepairRequest:
		g.serveRepair(p, body.RepairRequest.GetIndex())
	case *meshpb.ReplicaMessage_Repair:
		g.receiveRepair(body.Repair)
		g.copyFrom(p, body.Repair)
	case *meshpb.ReplicaMessage_Diverged:
		g.env.Fail(fmt.Errorf("lane %d went on without entries that this node holds as committed, up to index %d; this node's "+
			`data folder may be their only copy, so do not empty it, but follow "A lane with two histories" in docs/recovery.md`, g.config.Lane, g.committed.index))
	}
}

// suitsAnyRun reports whether a message assumes nothing about its receiver.
func suitsAnyRun(m *meshpb.ReplicaMessage) bool {
	kind := raftpb.MessageType(m.GetRaft().GetType())
	return kind == raftpb.MsgPreVote || kind == raftpb.MsgVote || m.GetProbe() != nil || m.GetRepairRequest() != nil
}

func (g *Group) admits(from *peer, m *meshpb.RaftMessage) bool {
	return wellFormed(m) && g.guard.admits(m) && !g.shunsAbsent(from.node)
}

func (g *Group) receiveRaft(p *peer, envelope *meshpb.ReplicaMessage) {
	wire := envelope.GetRaft()
	if !g.admits(p, wire) {
		return
	}
	m := receivedMessage(p.node, g.self, wire)
	p.followedAt, p.leaderless = g.now, m.GetType() == raftpb.MsgPreVote
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > g.last.index {
			return
		}
		g.step(m)
		if g.leader == p.node && g.term == m.GetTerm() {
			g.heardLeader(time.Duration(envelope.GetBeat()))
		}
	case raftpb.MsgAppResp:
		if m.GetTerm() != g.term || m.GetIndex() <= g.last.index {
			g.step(m)
		}
	case raftpb.MsgHeartbeatResp:
		g.store.probing = true
		g.step(m)
		g.store.probing = false
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.receiveCandidacy(m)
	case raftpb.MsgPreVoteResp:
		if m.GetReject() {
			g.learnRemoval(p.node, position{envelope.GetCommittedTerm(), envelope.GetCommittedIndex()})
		} else if g.holdsVote(p, envelope) {
			return
		}
		g.step(m)
	case raftpb.MsgVoteResp:
		if m.GetReject() || g.age()-g.vote.standingSince < voteLifetime && !g.holdsVote(p, envelope) {
			g.step(m)
		}
	case raftpb.MsgTimeoutNow:
		if m.GetTerm() == g.term {
			g.vote.invitedUntil, g.fencing.handed = g.now+handoverTimeout, g.last
		}
	case raftpb.MsgReadIndex:
		// A sole voter would answer from a commit index that it has not yet brought up to date.
		if g.lead.established {
			g.step(m)
		}
	default:
		g.step(m)
	}
}

func (g *Group) tellDiverged(p *peer) {
	g.send(p, &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Diverged{Diverged: new(meshpb.Diverged)}})
}

// diverged reports whether this is a leader, and a peer has committed an entry that the lane does not
// hold. Only the loss of a majority can cause that, and Raft would take the peer's log for its own.
func (g *Group) diverged(m *meshpb.ReplicaMessage) bool {
	// A power cut can leave a snapshot without the term that was written after it.
	if g.role != raft.StateLeader || g.last.term != g.term || max(m.GetTerm(), m.GetCommittedTerm()) > g.term {
		return false
	}
	switch index, term := m.GetCommittedIndex(), m.GetCommittedTerm(); {
	case index >= g.lastTermFrom:
		return index > g.last.index || term != g.term
	case index <= g.applied:
		own := g.durable(index)
		return own.term != 0 && own.term != term
	default:
		return false
	}
}

// mayBeOutgrown reports whether this leader, and not a peer that has diverged from it, may be the one at fault: its voters are
// so few that all may be old disks from before the peer joined.
// Such a peer is not heard, but is not stopped either. It is sent no entries unless it becomes a member, and is then told.
func (g *Group) mayBeOutgrown(p *peer) bool {
	return len(g.members.GetVoters()) < selfReliant && !isMember(g.members, p.node)
}

func (g *Group) probe(p *peer) { g.send(p, g.newProbe()) }

func (g *Group) newProbe() *meshpb.ReplicaMessage {
	return &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Probe{Probe: &meshpb.ReplicaProbe{Absence: g.absence.known, LeastTerm: g.guard.deposition.term}}}
}

func (g *Group) report(probeStamp int64) *meshpb.ReplicaMessage {
	last := g.last
	if g.diskDead() {
		last = g.committed
	} else if g.lostSuffix() {
		last = g.durable(g.repair.index - 1)
	}
	m := &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Report{Report: &meshpb.ReplicaReport{
		ProbeStamp: probeStamp, LastTerm: last.term, LastIndex: last.index, Members: g.membersAt(g.committed.index),
		Damaged: g.writes.state.Damaged || g.lostSuffix(), Leader: g.role == raft.StateLeader,
		LastVoters: g.membersAt(last.index).GetVoters(), HasLeader: g.leader != 0, SavedTerm: g.guard.deposition.savedTerm,
		Topology: g.roll.topology, Absence: g.absence.known, SavedAbsence: g.absence.saved, Latecomers: g.writes.state.Latecomers.GetVoters(),
	}}}
	g.addStanding(m.GetReport())
	if g.diskStuck() && g.guard.proven && !g.lostSuffix() {
		m.GetReport().LeftForTerm = g.writes.state.Term
	}
	g.describe(m)
	return m
}

// reportedSince returns the peer's report if it answers a probe sent at that time or later.
func (p *peer) reportedSince(since time.Duration) *meshpb.ReplicaMessage {
	if p.report == nil || time.Duration(p.report.GetReport().GetProbeStamp()) < since {
		return nil
	}
	return p.report
}
