package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A replica whose disk takes no writes cannot lead. If its log is the best after a start, it still sets the others'
// floor, and no leader will bring them there. So they copy its last entries, and if those cannot be read, it is stale.

// sickAfter this long, a write that has not been made shows that the disk takes none.
const sickAfter = time.Second

// diskDead reports whether the disk can neither be written nor read.
func (g *Group) diskDead() bool {
	queue := g.writes.queue
	return g.repair.index != 0 && len(queue) > 0 && g.now-queue[0].since > sickAfter && !g.config.Log.Writable()
}

func (g *Group) mayCopyFrom(p *peer) bool {
	gd, report := &g.guard, p.report.GetReport()
	return gd.fenced && !gd.proven && g.leader == 0 && g.now > gd.started+sickAfter && g.last.before(gd.floor.log) &&
		p.full && !g.shunsAbsent(p.node) && !(position{report.GetLastTerm(), report.GetLastIndex()}).before(gd.floor.log)
}

func (g *Group) askToCopy() {
	if at := slices.IndexFunc(g.peers, g.mayCopyFrom); at >= 0 {
		g.send(g.peers[at], &meshpb.ReplicaMessage{
			Body: &meshpb.ReplicaMessage_RepairRequest{RepairRequest: &meshpb.RepairRequest{Index: g.last.index + 1}},
		})
	}
}

// copyFrom only ever extends this log along the peer's, so it breaks no promise, and nobody counts it as an acknowledgement.
func (g *Group) copyFrom(p *peer, m *meshpb.Repair) {
	entries := m.GetEntries()
	if !g.mayCopyFrom(p) || len(entries) == 0 || g.last != (position{m.GetPreviousTerm(), entries[0].GetIndex() - 1}) {
		return
	}
	wire := &meshpb.RaftMessage{Type: int32(raftpb.MsgApp), Term: g.term, LogTerm: g.last.term, Index: g.last.index, Entries: entries}
	// Entries of a later term than this replica's show that the peer has found a leader since its report.
	if entries[len(entries)-1].GetTerm() > g.term || !wellFormed(wire) {
		return
	}
	extension := receivedMessage(p.node, g.self, wire)
	extension.From = new(uint64(phantom))
	_ = g.node.Step(extension) // It refuses only responses.
	g.command(raftpb.MsgForgetLeader)
	g.guard.probeAt = 0
}

// spares reports whether a leader keeps entries from a follower, which needs its last bytes to compact. Where a majority
// lacks room the lane takes no inputs, and its seals must still commit, since they are what lets the archive go on.
func (g *Group) spares(p *peer, m *raftpb.Message) bool {
	return p.exhausted && len(m.GetEntries()) > 0 && (g.Writable() || m.GetIndex() < g.commit)
}
