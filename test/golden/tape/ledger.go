package tape

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// playLedger makes an entry of each input. Replicas of different releases pass saved ledgers to each other.
func (p *player) playLedger(packed []byte) ([]Mark, error) {
	const lane = 1
	l := ledger.New(lane)
	for in, entry := range model.Inputs(packed) {
		if err := l.Apply(l.Index+1, entry); err != nil {
			return nil, err
		}
		if in.Kind != model.KindMarker || !l.Seal.Checkpoint {
			continue
		}
		if p.state = l.Save(); p.Restored {
			var err error
			if l, err = ledger.Load(lane, p.state); err != nil {
				return nil, err
			}
		}
		p.endEpoch(in.Epoch)
	}
	return p.marks, nil
}
