package lane

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// heldOutputs are commands and replies that rest on entries not yet committed here. Whatever is
// dropped from them is sent again, or comes from the twin.
type heldOutputs struct {
	waiting []heldOutput
	bytes   int
}

type heldOutput struct {
	*meshpb.Tentative
	bytes   int
	expires time.Duration
}

func (l *Lane) takeTentative(from actor.Addr, m *meshpb.Tentative) {
	switch h := &l.outputs; {
	case from.Node.Role() != model.Worker:
	case m.Outputs != nil && h.bytes < maxHeldBytes:
		size := proto.Size(m)
		h.waiting, h.bytes = append(h.waiting, heldOutput{m, size, l.env.Uptime() + holdFor}), h.bytes+size
	case m.Offer == nil:
	case l.leader == nil:
		l.env.Send(from, l.notLeader(m.Offer.Id))
	case l.leader.term == m.Term || l.hasCommitted(m):
		// In the first case, the stamps will follow their source in this very log, so they cannot commit without it.
		l.leader.offered(from, m.Offer)
	}
}

func (l *Lane) hasCommitted(m *meshpb.Tentative) bool {
	return m.Index == 0 || m.Term != 0 && l.committedTerm(m.Index) == m.Term
}

// releaseOutputs passes to the relay, in order, those whose entries have committed.
func (l *Lane) releaseOutputs() {
	h := &l.outputs
	if len(h.waiting) == 0 {
		return
	}
	now := l.env.Uptime()
	h.waiting = slices.DeleteFunc(h.waiting, func(w heldOutput) bool {
		if w.Index > l.ledger.Index && now < w.expires {
			return false
		}
		if h.bytes -= w.bytes; l.hasCommitted(w.Tentative) {
			l.env.Send(l.local(actor.PortMain), w.Outputs)
		}
		return true
	})
}

// committedTerm returns the term of an entry, or 0 unless this replica has applied it and still has it.
func (l *Lane) committedTerm(index uint64) uint64 {
	if index > l.ledger.Index {
		return 0
	}
	term, _ := l.Log.Term(l.ID, index)
	return term
}
