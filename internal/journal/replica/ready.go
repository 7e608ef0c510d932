package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// drainRounds keeps a replica that is far behind from holding its actor for long.
	drainRounds = 3
	// maxHeldResponses bounds what waits behind a stalled write. Further ones only repeat these.
	maxHeldResponses = 64
	// An append with joinedEntries takes no more.
	joinedEntries = 64
)

// writes tracks what has been sent to the log's writer.
type writes struct {
	state wal.State // the newest, whose commit index is saved only along with other changes
	queue []pendingWrite
	took  gauge
	saved position // the last entry that this run has made durable
}

type pendingWrite struct {
	write     *wal.Write
	since     time.Duration
	responses []*raftpb.Message // to deliver once it is durable
}

// drain does the work that Raft has ready.
func (g *Group) drain() {
	for range drainRounds {
		if !g.node.HasReady() {
			break
		}
		g.store.applying = true
		ready := g.node.Ready()
		g.store.applying = false
		if g.config.Lane != model.ControlLane { // That has about one entry at a time.
			ready.Messages = joinAppends(ready.Messages)
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.save(m)
			case raft.LocalApplyThread:
				g.apply(m)
			default:
				g.sendRaft(m)
			}
		}
		g.sendHeld()
		for _, state := range ready.ReadStates {
			g.confirmReads(state)
		}
		for _, p := range g.peers {
			p.justRestarted = false
		}
	}
}

// joinAppends makes one message of the appends to a peer that follow each other, so that they take one write and one answer there.
func joinAppends(all []*raftpb.Message) []*raftpb.Message {
	joined := all[:0:0]
	for _, m := range all {
		at := len(joined) - 1
		for at >= 0 && joined[at].GetTo() != m.GetTo() {
			at--
		}
		if at < 0 || !continues(joined[at], m) {
			joined = append(joined, m)
			continue
		}
		joined[at].Entries, joined[at].Commit = append(slices.Clip(joined[at].Entries), m.Entries...), m.Commit
	}
	return joined
}

func continues(first, next *raftpb.Message) bool {
	if first.GetType() != raftpb.MsgApp || next.GetType() != raftpb.MsgApp || first.GetTerm() != next.GetTerm() ||
		next.GetIndex() != first.GetIndex()+uint64(len(first.Entries)) {
		return false
	}
	bytes := 0
	for _, m := range [...]*raftpb.Message{first, next} {
		for _, e := range m.Entries {
			bytes += len(e.Data)
		}
	}
	return bytes <= messageBytes && len(first.Entries) < joinedEntries
}

// save passes on one of Raft's requests to its storage.
func (g *Group) save(m *raftpb.Message) {
	w, state := new(wal.Write), &g.writes.state
	voted := false
	if m.Term != nil {
		voted = m.GetTerm() != state.Term || m.GetVote() != state.Vote
		state.Term, state.Vote, state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if m.GetSnapshot() != nil {
		w.Snapshot = storedSnapshot(m.GetSnapshot())
		g.last = position{w.Snapshot.Term, w.Snapshot.Index}
	}
	w.Entries = convert(m.GetEntries(), storedEntry)
	for _, e := range w.Entries {
		if e.Term != g.last.term {
			g.lastTermFrom = e.Index
		}
		g.last = position{e.Term, e.Index}
		g.weight.add(g.now, len(e.Data))
	}
	g.unapplied.add(g.term, g.role == raft.StateLeader, w.Entries)
	switch queue := g.writes.queue; {
	case voted || w.Snapshot != nil || len(w.Entries) > 0:
		g.write(w, m.GetResponses())
	case len(queue) == 0:
		g.respond(m.GetResponses())
	case len(queue[len(queue)-1].responses) < maxHeldResponses:
		held := &queue[len(queue)-1].responses
		*held = append(*held, m.GetResponses()...)
	}
}

// write sends a change to the log, with the newest state.
func (g *Group) write(w *wal.Write, responses []*raftpb.Message) {
	w.Lane, w.State = g.config.Lane, new(g.writes.state)
	g.writes.queue = append(g.writes.queue, pendingWrite{w, g.now, responses})
	g.env.Send(actor.Addr{Node: g.self, Port: actor.PortLog}, w)
}

func (g *Group) written(w *wal.Write) {
	queue := g.writes.queue
	if len(queue) == 0 || queue[0].write != w {
		return // an earlier Group at this port asked for it
	}
	done := queue[0]
	queue[0] = pendingWrite{}
	g.writes.queue = queue[1:]
	g.writes.took.note(g.now, g.now-done.since)
	g.absence.saved = w.State.Absence
	g.noteTerm(&g.guard.deposition.savedTerm, w.State.Term)
	g.respond(done.responses)
	if n := len(w.Entries); n > 0 && w.Entries[n-1].Term == g.term {
		g.writes.saved = position{g.term, w.Entries[n-1].Index}
		g.tellHeld(g.writes.saved.index)
	}
	if s := w.Snapshot; s != nil {
		g.store.first = max(g.store.first, s.Index+1)
		if s.Index > g.applied {
			g.skipTo(s)
		}
	}
}

// skipTo moves the applied index up to a durable snapshot, from Raft or from a repair. The next Flush restores the machine.
func (g *Group) skipTo(s *wal.Snapshot) {
	g.advance(position{s.Term, s.Index})
	g.adopt(s.Members)
	g.step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread),
		Entries: []*raftpb.Entry{{Index: new(s.Index)}},
	})
}

func (g *Group) restore(s wal.Snapshot) {
	g.delivered = s.Index
	g.machine.Restore(s.Index, s.Data)
}

func (g *Group) respond(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == uint64(g.self) {
			g.step(m)
		} else {
			g.sendRaft(m)
		}
	}
}

func (g *Group) apply(m *raftpb.Message) {
	for _, committed := range m.GetEntries() {
		e := storedEntry(committed)
		g.advance(position{e.Term, e.Index})
		if e.Members != nil {
			g.adopt(e.Members)
			g.write(new(wal.Write), nil) // saves the commit index, or a restart would wait for a replica that has left
		}
		g.lead.applied(e.Index)
		g.unapplied.applied(e.Index)
		if e.Index > g.delivered {
			g.delivered = e.Index
			g.machine.Apply(e.Index, e.Data)
		}
		if g.role == raft.StateLeader && e.Term == g.term {
			g.lead.established = true
		}
	}
	g.respond(m.GetResponses())
}

func (g *Group) advance(applied position) {
	g.applied = applied.index
	if applied.index > g.committed.index {
		g.committed = applied
	}
}
