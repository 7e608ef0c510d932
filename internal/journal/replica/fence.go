package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/fence"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A candidate asks the workers for their promises while it asks its peers for pre-votes, and counts those and the votes only
// once it has the promises; see package fence. So the fence usually costs an election no time.

const (
	// Votes wait for fenceWait only if two workers of one shard are silent. That shard stands still until they are back, and
	// for much longer if they must then load checkpoints. If every shard does, they wait as long as that would take, up to longFenceWait.
	fenceWait, longFenceWait = time.Second, 3 * time.Second
	// A worker with few cores to spare runs about redoneBytesPerS of a lane again.
	redoneBytesPerS = 16 << 20
	// They wait shortFenceWait if a shard lacks two promises for another reason: a copy is loading, or the replica has just started.
	shortFenceWait = 100 * time.Millisecond
	fenceAgain     = 30 * time.Millisecond
	// A worker that serves the lane asks each replica who leads several times in workerMemory.
	workerMemory = 5 * time.Second
)

type fencing struct {
	// workers holds when each was last heard.
	workers map[model.NodeID]time.Duration
	// The promises are for a log that ends at last.
	last     position
	promises fence.Promises
	askAt    time.Duration
	// handed is the end of a leader's whole log, which it sent before it handed over.
	handed position
	votes  []heldVote
	// heldSince is when a vote first waited since the lane last had a leader, or 0.
	heldSince time.Duration
	// redoTime is how long copies would take to come back from the last checkpoint.
	redoTime time.Duration
}

type heldVote struct {
	from     *peer
	envelope *meshpb.ReplicaMessage
}

// Committed returns the last index that is known to be committed. It is applied only once it is also on this node's disk.
func (g *Group) Committed() uint64 { return g.commit }

func (g *Group) standing() bool {
	return g.role == raft.StatePreCandidate || g.role == raft.StateCandidate
}

// NoteUncheckpointed takes the bytes of the lane's entries since its last checkpoint.
func (g *Group) NoteUncheckpointed(bytes uint64) {
	g.fencing.redoTime = time.Duration(bytes/redoneBytesPerS) * time.Second
}

func (g *Group) fenceEnds() time.Duration {
	switch f := &g.fencing; {
	case len(f.promises)+1 >= len(f.workers):
		return f.heldSince + shortFenceWait
	case f.promises.Seconded() == 0:
		return f.heldSince + min(max(f.redoTime, fenceWait), longFenceWait)
	default:
		return f.heldSince + fenceWait
	}
}

func (g *Group) promised() bool {
	f := &g.fencing
	return g.config.Tap == 0 || g.last == f.handed || g.last == f.last && f.promises.Suffice(len(f.workers))
}

// holdsVote reports whether a vote has been kept for later.
func (g *Group) holdsVote(from *peer, envelope *meshpb.ReplicaMessage) bool {
	if !g.standing() || g.promised() {
		return false
	}
	g.fencing.heldSince = cmp.Or(g.fencing.heldSince, g.now)
	holds := g.now < g.fenceEnds()
	if holds {
		g.fencing.votes = append(g.fencing.votes, heldVote{from, envelope})
	}
	return holds
}

func (g *Group) checkFence() {
	f := &g.fencing
	if g.leader != 0 {
		f.heldSince = 0
	}
	if f.last != g.last {
		f.last, f.askAt = g.last, 0
		clear(f.promises)
	}
	if g.standing() && !g.promised() && g.reached(f.askAt) {
		maps.DeleteFunc(f.workers, func(_ model.NodeID, heardAt time.Duration) bool { return g.now-heardAt > workerMemory })
		for _, worker := range slices.Sorted(maps.Keys(f.workers)) {
			g.env.Send(actor.Addr{Node: worker, Port: g.config.Tap}, &meshpb.Fence{Term: g.last.term, Last: g.last.index})
		}
		f.askAt = g.now + fenceAgain
		g.wakeBy(f.askAt)
	}
	if votes := f.votes; len(votes) > 0 && (!g.standing() || g.promised() || g.reached(g.fenceEnds())) {
		f.votes = nil
		for _, vote := range votes {
			g.receiveRaft(vote.from, vote.envelope)
		}
	}
}

// receiveFenced takes a promise, or else entries. The log then stays a beginning of the log of its last entry's
// leader, so Raft's rules hold just as if that leader's append had come late. No acknowledgement is sent.
func (g *Group) receiveFenced(worker model.NodeID, m *meshpb.Fenced) {
	f := &g.fencing
	if worker.Role() != model.Worker || f.last != g.last || f.last != (position{m.Fence.GetTerm(), m.Fence.GetLast()}) || !fence.Sound(m) {
		return
	}
	if len(m.Entries) == 0 {
		f.promises[worker] = m.Shards
		return
	}
	if !g.standing() || !g.config.Log.Writable() {
		return
	}
	wire := &meshpb.RaftMessage{Type: int32(raftpb.MsgApp), Term: g.term, LogTerm: g.last.term, Index: g.last.index}
	for i, data := range m.Entries {
		wire.Entries = append(wire.Entries, &meshpb.RaftEntry{Index: wire.Index + 1 + uint64(i), Term: wire.LogTerm, Data: data})
	}
	g.logger.Info("a worker has handed back entries of the last leader", "worker", worker, "entries", len(m.Entries))
	g.appendUnacknowledged(wire)
	g.vote.at = g.now
}
