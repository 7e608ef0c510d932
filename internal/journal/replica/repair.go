package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	repairBytes    = 1 << 20
	repairInterval = 50 * time.Millisecond
	// repairAttempts in vain show that no peer can supply the entry just now.
	repairAttempts = 20
)

// repair fetches the entry that the log last failed to read.
type repair struct {
	index    uint64
	attempts int
	askAt    time.Duration
	snapshot *wal.Snapshot // from a peer that has compacted the entry
}

// lostSuffix reports whether an uncommitted entry is unreadable and no peer supplies it. The replica then
// counts as stale and its log as ending there: otherwise peers would wait for ever to be given that entry.
func (g *Group) lostSuffix() bool {
	return g.repair.index > g.commit && g.repair.attempts >= repairAttempts || g.diskDead()
}

// checkDamage must follow a drain, so that a snapshot is written after every entry that it covers.
func (g *Group) checkDamage() {
	r := &g.repair
	if s := r.snapshot; s != nil && s.Index <= g.commit {
		g.write(&wal.Write{Snapshot: s}, nil)
	}
	r.snapshot = nil
	if index := g.config.Log.Damage(g.config.Lane); index != r.index {
		*r = repair{index: index}
		if index != 0 {
			g.logger.Warn("an entry is damaged on this disk; fetching it from a peer", "index", index)
		}
	}
	if r.index == 0 || !g.reached(r.askAt) {
		return
	}
	others := slices.DeleteFunc(convert(g.newestMembers().GetVoters(), nodeID), func(node model.NodeID) bool { return node == g.self })
	if len(others) > 0 {
		g.send(g.peer(others[r.attempts%len(others)]), &meshpb.ReplicaMessage{
			Body: &meshpb.ReplicaMessage_RepairRequest{RepairRequest: &meshpb.RepairRequest{Index: r.index}},
		})
	}
	if r.attempts >= repairAttempts/2 { // The cause may have passed.
		g.store.fetch(fetch{lo: r.index, hi: r.index + 1, repairing: g.self})
	}
	r.askAt = g.now + repairInterval
	if r.attempts++; r.attempts == repairAttempts {
		g.logger.Error("no peer has supplied a damaged entry; start the other replicas, or restore this disk", "index", r.index)
	} else if r.attempts > repairAttempts {
		r.askAt = g.now + slowProbeInterval
	}
	g.wakeBy(r.askAt)
	if g.role == raft.StateLeader && g.lostSuffix() {
		g.stepDown("it cannot read an entry that followers need")
	}
}

// serveRepair answers from the log that this replica reports, whose end may be only in memory.
func (g *Group) serveRepair(p *peer, index uint64) {
	u := g.unsaved()
	switch f := (fetch{lo: index, hi: u.first(), maxBytes: repairBytes, repairing: p.node}); {
	case u.snapshot != nil && index <= u.snapshot.Index:
		g.sendRepair(p, fetched{fetch: f, err: wal.ErrCompacted})
	case index >= u.first():
		g.sendRepair(p, fetched{fetch: f, entries: wal.Clip(u.entries, index, g.last.index+1, repairBytes)})
	default:
		g.store.fetch(f)
	}
}

func (g *Group) sendRepair(p *peer, f fetched) {
	answer, u := &meshpb.Repair{Entries: convert(f.entries, wireEntry)}, g.unsaved()
	if errors.Is(f.err, wal.ErrCompacted) {
		answer.Snapshot = wireSnapshot(cmp.Or(u.snapshot, new(g.config.Log.Snapshot(g.config.Lane))))
	} else if f.err != nil {
		return
	} else if len(f.entries) > 0 {
		// A leader may have replaced the entries since they were read.
		if previous := g.termAt(f.lo-1, u); g.termAt(f.lo, u) == f.entries[0].Term {
			answer.PreviousTerm = previous
		}
		if end := f.entries[len(f.entries)-1]; g.termAt(end.Index, u) == end.Term {
			answer.LastTerm = g.last.term
		}
	}
	g.send(p, &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Repair{Repair: answer}})
}

func (g *Group) receiveRepair(m *meshpb.Repair) {
	if g.repair.index == 0 {
		return
	}
	if s := m.GetSnapshot(); s.GetIndex() >= g.repair.index && validMembers(s.GetMembers()) {
		g.repair.snapshot = new(receivedSnapshot(s))
	} else if len(m.GetEntries()) > 0 {
		g.env.Send(actor.Addr{Node: g.self, Port: actor.PortLog}, &wal.Patch{Lane: g.config.Lane, Entries: convert(m.GetEntries(), receivedEntry)})
	}
}
