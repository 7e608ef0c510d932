package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/leads"
)

// Raft invites a successor once that has acknowledged the whole log. A leader that has stopped proposing can say at
// once where its log ends, and the successor takes that for the invitation when its own does too. That saves a sync and a round trip.

const (
	// handoverTimeout is how long an invitation holds.
	handoverTimeout = 200 * time.Millisecond
	longestHandover = time.Second
	// A leader goes by what the last handover said of earlier ones, if that came within inheritedFor.
	inheritedFor = time.Minute
)

// handover is the latest that a replica has heard of.
type handover struct {
	memory leads.Memory
	at     time.Duration
	// This replica is invited in that term, once its log ends at last.
	term uint64
	last position
}

func (h *handover) memoryAt(now time.Duration) leads.Memory {
	if now > h.at+inheritedFor {
		return leads.Memory{}
	}
	return h.memory
}

// handOver ends this leader's proposals for good: if the successor fails, it stands again in a new term.
func (g *Group) handOver(successor model.NodeID, memory leads.Memory) {
	g.handover = handover{memory: memory, at: g.now}
	g.lead.successor, g.lead.handoverBy = successor, g.now+min(g.grace()*4/3+4*min(g.peer(successor).ackCost(), fullDisk), longestHandover)
	g.wakeBy(g.lead.handoverBy)
	g.config.Holdings.Hold(g.config.Lane, 0)
	g.node.TransferLeader(uint64(successor))
	g.drain()
	m := &meshpb.Handover{Successor: uint32(successor), LastTerm: g.last.term, LastIndex: g.last.index}
	for reason := range leads.Reasons {
		m.Moves, m.Uncured = append(m.Moves, uint32(memory.Moves[reason])), append(m.Uncured, int64(memory.Uncured[reason]))
	}
	for _, voter := range without(g.members, g.self).GetVoters() {
		g.send(g.peer(model.NodeID(voter)), &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Handover{Handover: m}})
	}
}

// abandonHandover stands again at once, unless this leader is slow and its successor still answers.
// Elected again, it would take its delay for load that a move had not cured, so the others go first.
func (g *Group) abandonHandover() {
	yields := g.handover.memory.Uncured[leads.Slow] > 0 && g.following(g.peer(g.lead.successor))
	g.stepDown("the next leader did not take over")
	if g.vote.at = g.now; yields {
		g.vote.at += g.grace() + 4*staggerStep
	}
}

func (g *Group) receiveHandover(p *peer, term uint64, m *meshpb.Handover) {
	if p.node != g.leader || term != g.term {
		return
	}
	g.handover = handover{at: g.now, last: position{m.LastTerm, m.LastIndex}}
	for i := range min(len(m.Moves), len(m.Uncured), int(leads.Reasons)) {
		g.handover.memory.Moves[i], g.handover.memory.Uncured[i] = int(min(m.Moves[i], leads.MostMoves)), time.Duration(m.Uncured[i])
	}
	if model.NodeID(m.Successor) == g.self {
		g.handover.term = term
	}
}

func (g *Group) checkInvitation() {
	if h := &g.handover; h.term == g.term && h.last == g.last && g.leader != 0 && g.now < h.at+handoverTimeout {
		h.term = 0
		invitation := &meshpb.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: g.term}
		g.receiveRaft(g.peer(g.leader), &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Raft{Raft: invitation}})
	}
}
