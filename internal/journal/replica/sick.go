package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A replica cannot lead if its disk takes no writes, or it has left or not yet joined. If its log is the best after a start, it still sets the others'
// floor, and no leader will bring them there. So they copy its last entries, and if those cannot be read, it is stale.

// sickAfter this long, a write that has not been made shows that the disk takes none.
const sickAfter = time.Second

// diskStuck reports whether the disk takes no writes, whether it fails them or hangs.
func (g *Group) diskStuck() bool {
	return len(g.writes.queue) > 0 && g.now-g.writes.queue[0].since > sickAfter
}

// diskDead reports whether the disk can neither be written nor read.
func (g *Group) diskDead() bool {
	return g.repair.index != 0 && g.diskStuck() && !g.config.Log.Writable()
}

func (g *Group) mayCopyFrom(p *peer) bool {
	gd, report := &g.guard, p.report.GetReport()
	cannotLead := p.stuck || p.full && g.now > gd.started+sickAfter || !isVoter(report.GetMembers(), p.node)
	return gd.fenced && !gd.proven && g.leader == 0 && g.last.before(gd.floor.log) &&
		cannotLead && !g.shunsAbsent(p.node) && !(position{report.GetLastTerm(), report.GetLastIndex()}).before(gd.floor.log)
}

// nextToCopy returns the first index at which the peer's log may differ.
func (g *Group) nextToCopy(p *peer) uint64 {
	if p.report.GetReport().GetLastTerm() == g.last.term {
		return g.last.index + 1
	}
	return min(g.last.index, max(g.commit, g.guard.copiedTo)) + 1
}

func (g *Group) askToCopy() {
	if at := slices.IndexFunc(g.peers, g.mayCopyFrom); at >= 0 {
		g.send(g.peers[at], &meshpb.ReplicaMessage{
			Body: &meshpb.ReplicaMessage_RepairRequest{RepairRequest: &meshpb.RepairRequest{Index: g.nextToCopy(g.peers[at])}},
		})
	}
}

// copyFrom takes a piece of the peer's log. Nobody counts that as an acknowledgement.
//
// Extending a log breaks no promise. Nor does replacing its tail from one that ends in a later term. An acknowledgement
// counts only for an entry of its own term, so all that this log has helped to commit, or still can, is committed in a term
// no later than its last. The leader of any later term had all of that, and the peer's log is the beginning of that leader's.
func (g *Group) copyFrom(p *peer, m *meshpb.Repair) {
	entries, gd := m.GetEntries(), &g.guard
	if !g.mayCopyFrom(p) {
		return
	}
	if len(entries) == 0 {
		gd.copiedTo = m.GetSnapshot().GetIndex()
		return
	}
	previous, end := position{m.GetPreviousTerm(), entries[0].GetIndex() - 1}, entries[len(entries)-1]
	wire := &meshpb.RaftMessage{Type: int32(raftpb.MsgApp), Term: g.term, LogTerm: previous.term, Index: previous.index, Entries: entries}
	// Entries of a later term than this replica's show that the peer has found a leader since its report.
	if previous.index+1 != g.nextToCopy(p) || max(end.GetTerm(), m.GetLastTerm()) > g.term || !wellFormed(wire) {
		return
	}
	if previous != g.last {
		if previous != g.durable(previous.index) || m.GetLastTerm() <= g.last.term {
			gd.copiedTo = 0
			return
		}
		// A leader that this run has followed may take the tail for its own, and would commit whatever lies there.
		if g.vote.leaderDue != 0 {
			g.raiseTerm(g.term + 1)
			wire.Term = g.term
		}
	}
	g.appendUnacknowledged(wire)
	gd.copiedTo, gd.probeAt = end.GetIndex(), 0
}

// appendUnacknowledged gives Raft an append that no leader has sent.
func (g *Group) appendUnacknowledged(wire *meshpb.RaftMessage) {
	piece := receivedMessage(0, g.self, wire)
	piece.From = new(uint64(phantom))
	_ = g.node.Step(piece) // It refuses only responses.
	g.command(raftpb.MsgForgetLeader)
}

// spares reports whether a leader keeps entries from a follower, which needs its last bytes to compact. Where a majority
// lacks room the lane takes no inputs, and its seals must still commit, since they are what lets the archive go on.
func (g *Group) spares(p *peer, m *raftpb.Message) bool {
	return p.exhausted && len(m.GetEntries()) > 0 && (g.Writable() || m.GetIndex() < g.commit)
}
