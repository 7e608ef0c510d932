package lane

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// heldOutputs are commands and replies that wait for a commit here: of the entries that they rest on, and of
// their receipts. Whatever is dropped from them is sent again, or comes from the twin.
type heldOutputs struct {
	waiting []heldOutput
	bytes   int
	// lastID is that of the latest message.
	lastID uint64
}

type heldOutput struct {
	*meshpb.Tentative
	bytes int
	since time.Duration
	receipting
}

func (l *Lane) takeTentative(from actor.Addr, m *meshpb.Tentative) {
	switch {
	case from.Node.Role() != model.Worker:
	case m.Outputs != nil:
		l.holdOutputs(m)
	case m.Offer == nil:
	case l.leader == nil:
		l.env.Send(from, l.notLeader(m.Offer.Id))
	case l.leader.term == m.Term || l.hasCommitted(m):
		// In the first case, the stamps will follow their source in this very log, so they cannot commit without it.
		l.leader.offered(from, m.Offer)
	}
}

func (l *Lane) holdOutputs(m *meshpb.Tentative) {
	if h := &l.outputs; h.bytes < maxHeldBytes {
		size := proto.Size(m)
		h.waiting, h.bytes = append(h.waiting, heldOutput{m, size, l.env.Uptime(), l.beginReceipting(m.Outputs)}), h.bytes+size
	}
}

func (l *Lane) hasCommitted(m *meshpb.Tentative) bool {
	return m.Index == 0 || m.Term != 0 && l.committedTerm(m.Index) == m.Term
}

// releaseOutputs passes to the relay those that need wait no longer. Each copy's replies keep their order.
func (l *Lane) releaseOutputs() {
	h := &l.outputs
	if len(h.waiting) == 0 {
		return
	}
	now := l.env.Uptime()
	behind := map[actor.Addr]bool{}
	h.waiting = slices.DeleteFunc(h.waiting, func(w heldOutput) bool {
		sender, committed := replies.SenderOf(w.Outputs.Batch), l.hasCommitted(w.Tentative)
		waits := w.Index > l.ledger.Index && now < w.since+holdFor
		if committed {
			waits = behind[sender] || !w.saved && !w.refused && now < w.since+receiptPatience
		}
		if waits {
			behind[sender] = w.Outputs.Batch != nil
			return false
		}
		if h.bytes -= w.bytes; committed && (w.saved || w.verified) {
			l.env.Send(l.local(actor.PortMain), w.Outputs)
			if !w.saved {
				l.enterReceipts(l.appendReceipts(new(journalpb.Receipts), w.Outputs), 0)
			}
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
