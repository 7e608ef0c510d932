package producer

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// basis is the uncommitted entry that a tentative producer's inputs rest on.
type basis struct {
	lane        model.LaneID
	term, index uint64
}

// Tentative returns the producer for a lane's inputs that rest on its own entries of one term, through that index.
// If such an entry is lost, they are never saved, nor are those behind them.
// It is served by the Receive and Flush of p.
func (p *Producer) Tentative(lane model.LaneID, term, index uint64) *Producer {
	at := slices.IndexFunc(p.tentative, func(t *Producer) bool { return t.basis.lane == lane && t.basis.term == term })
	if at < 0 {
		t := newProducer(p.Router)
		t.basis, t.Refused = basis{lane: lane, term: term}, p.Refused
		at, p.tentative = len(p.tentative), append(p.tentative, t)
	}
	t := p.tentative[at]
	t.basis.index = max(t.basis.index, index)
	return t
}

// KeepTentative gives up all of those that are no longer in use, with their inputs.
func (p *Producer) KeepTentative(used func(*Producer) bool) {
	p.tentative = slices.DeleteFunc(p.tentative, func(t *Producer) bool { return !used(t) })
}

func (p *Producer) transmit(lane model.LaneID, o *offer) {
	if p.basis.term == 0 {
		p.Send(lane, o.msg)
	} else {
		p.Send(lane, &meshpb.Tentative{Term: p.basis.term, Index: o.basis, Offer: o.msg})
	}
}
