package ledger

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The digests and balances of unchained epochs grow without end while a lane is down. Segments leave them out, since each would repeat all.

// mostBaseEpochs is far more than the epochs that await their hash in a sound cluster.
const mostBaseEpochs = 1024

// Shed drops those digests and balances, if the rules allow it.
func (l *Ledger) Shed() {
	if rules.Of(l.Seal).BoundsSegments() {
		l.Unchained, l.balances, l.shedThrough = nil, nil, l.Seal.Epoch
	}
}

// Whole reports whether the ledger has them for every epoch that it does not know to be chained.
func (l *Ledger) Whole() bool {
	return l.FirstUnchained() <= max(l.Seal.Chained, l.Chained)+1 && l.shedThrough <= l.Seal.Chained
}

// SaveBase is Save for the end of an archived segment, which has them only while they are few.
func (l *Ledger) SaveBase() []byte {
	if l.Whole() && max(len(l.Unchained), len(l.balances)) <= mostBaseEpochs {
		return l.Save()
	}
	return l.SavePlace()
}

// SavePlace is Save for an index, which never needs them.
func (l *Ledger) SavePlace() []byte {
	lean := *l
	lean.Shed()
	return lean.Save()
}

// Rebalance works the balances out again. entries must visit all from the marker after Seal.Chained through Index, and may begin
// earlier. They need no carried bodies. After an error the ledger is as it was.
func (l *Ledger) Rebalance(entries func(visit func(index uint64, entry []byte) error) error) error {
	sums := Ledger{Seal: l.Seal}
	err := entries(func(_ uint64, entry []byte) error {
		for in := range model.Inputs(entry) {
			switch in.Kind {
			case model.KindCrossing:
				sums.addBalance(in.Epoch, -in.Mark())
			case model.KindDigests:
				if err := decoded(in, func(d *journalpb.Digests) error { sums.addSent(d); return nil }); err != nil {
					return err
				}
			default:
			}
		}
		return nil
	})
	if err == nil {
		l.balances, l.shedThrough = sums.balances, 0
	}
	return err
}
