package replica

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// With three voters, an entry of the leader's term is committed once the leader and any one follower
// have it on disk. So the leader tells its followers what it has, and each works out the commit
// for itself, a round trip before it could be told.

// repeatsWithin is how long a message that tells its receiver nothing new may wait for company.
const repeatsWithin = 4 * time.Millisecond

// ownCommit marks the heartbeat with which a follower gives Raft that news, so that no answer is sent.
// The leader's Raft would read the context of one as an eight-byte count of confirmed reads.
var ownCommit = []byte("own")

// commitsEarly reports whether this replica leads, and its followers learn of commits before it does. Only the control lane's gain by that, as they feed grids.
func (g *Group) commitsEarly() bool {
	return g.config.Lane == model.ControlLane && g.Leading() && majority(g.members) == 2 && isVoter(g.members, g.self)
}

// tellHeld is called when an entry of the present term has become durable here.
func (g *Group) tellHeld(index uint64) {
	if !g.commitsEarly() {
		return
	}
	g.lead.toldHeld = index
	for _, p := range g.peers {
		if isVoter(g.members, p.node) {
			g.send(p, &meshpb.ReplicaMessage{Held: index})
		}
	}
}

// noteHeld believes a leader only while its run is the latest that this replica has heard from. A later run may
// have lost the disk, and have been told by this replica that the entry is not here either. A late
// message from an earlier run looks like one more restart, but only the latest can answer a probe after it.
func (g *Group) noteHeld(p *peer, m *meshpb.ReplicaMessage) {
	at := position{m.GetTerm(), m.GetHeld()}
	switch {
	case at.index == 0 || !p.held.before(at):
	case p.reportedSince(p.runSince).GetFromRun() == p.run:
		p.held = at
	case g.now >= p.probeAt:
		p.probeAt = g.now + probeInterval
		g.probe(p)
	}
}

// commitHeld advances a follower's commit index over what both it and its leader have on disk.
func (g *Group) commitHeld() {
	if g.role != raft.StateFollower || g.leader == 0 || !g.guard.proven || g.lostSuffix() {
		return
	}
	held := g.peer(g.leader).held
	if held.term != g.term || held.index <= g.commit {
		return
	}
	if both := g.durable(min(held.index, g.config.Log.Last(g.config.Lane))); both.term == g.term && both.index > g.commit {
		g.step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(g.leader)), To: new(uint64(g.self)),
			Term: new(g.term), Commit: new(both.index), Context: ownCommit,
		})
	}
}

// readIndex raises the index that a leader gives a read over all that a follower may have applied.
func (g *Group) readIndex(committed uint64) uint64 {
	if g.role != raft.StateLeader {
		return committed
	}
	return max(committed, g.lead.toldHeld)
}

func answersOwnCommit(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(m.GetContext(), ownCommit)
}

// slack returns how long a message may wait for company.
func (g *Group) slack(p *peer, m *raftpb.Message) time.Duration {
	switch m.GetType() {
	case raftpb.MsgApp:
		return g.appendSlack(len(m.GetEntries()))
	case raftpb.MsgAppResp:
		repeats := !m.GetReject() && m.GetIndex() == p.confirmed
		if p.confirmed = m.GetIndex(); repeats {
			return repeatsWithin
		}
	default:
	}
	return 0
}

// appendSlack lets the news of a commit wait if the followers have worked it out.
func (g *Group) appendSlack(entries int) time.Duration {
	if entries == 0 && g.commitsEarly() {
		return repeatsWithin
	}
	return 0
}
