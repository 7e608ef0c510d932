package journaltest

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Seeking makes any source a history.Seeker, by reading everything and leaving out what it may.
type Seeking struct{ history.Source }

var _ history.Seeker = Seeking{}

// SparseTape implements history.Seeker.
func (s Seeking) SparseTape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	var marker []byte
	err := s.Tape(ctx, cell, from, through, func(inputs []byte) error {
		var kept []byte
		for in, packed := range model.Inputs(inputs) {
			if in.Kind == model.KindMarker {
				marker = packed
			} else {
				kept, marker = append(append(kept, marker...), packed...), nil
			}
		}
		return yield(kept)
	})
	if err != nil {
		return err
	}
	return yield(marker)
}

// Markers implements history.Seeker. It returns only a few, so that readers have to ask again.
func (s Seeking) Markers(ctx context.Context, lane model.LaneID, from, through model.Epoch, at model.Time) (found []byte, err error) {
	const atOnce = 3
	for count := 0; from <= through && count < atOnce && err == nil; from++ {
		err = s.Tape(ctx, model.CellID(lane), from, from, func(inputs []byte) error {
			for in, packed := range model.Inputs(inputs) {
				if seal, err := in.Seal(); in.Kind == model.KindMarker && err == nil && seal.Time >= at {
					found, count = append(found, packed...), count+1
				}
			}
			return nil
		})
	}
	return found, err
}

// CellStates implements history.Seeker.
func (s Seeking) CellStates(ctx context.Context, cells []model.CellID, at model.Epoch) (model.Epoch, []byte, error) {
	epoch, checkpoint, err := s.Checkpoint(ctx, cells[0].Lane(), cells[0].Shard(), at)
	return epoch, checkpoint.GetState(), err
}
