// Package rederive runs the machines again for what the history does not store:
// the catalog's jobs and faults, and the carried bytes that the archive dropped.
package rederive

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
)

// Grid visits the outcome of each epoch in a range, waiting for those that are not yet sealed.
func Grid(ctx context.Context, src history.Source, from, through model.Epoch, visit func(model.Seal, *grid.Outcome) error) error {
	saved, checkpoint, err := src.Checkpoint(ctx, model.ControlLane, 0, max(from, 1)-1)
	if err != nil {
		return err
	}
	g, err := grid.Load(checkpoint.GetState())
	if err != nil {
		return err
	}
	return src.Tape(ctx, model.Grid, saved+1, through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind != model.KindSeal {
				g.Apply(in)
				continue
			}
			seal, err := in.Seal()
			if err != nil {
				return err
			}
			if outcome := g.Seal(seal); seal.Epoch >= from {
				if err := visit(seal, outcome); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
