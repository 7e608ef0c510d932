// Package rederive runs the machines again for what the history does not store:
// the catalog's jobs and faults, and the carried bytes that the archive dropped.
package rederive

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

// Grid visits the outcome of each epoch in a range, waiting for those that are not yet sealed.
func Grid(ctx context.Context, src history.Source, from, through model.Epoch, visit func(model.Seal, *grid.Outcome) error) error {
	_, err := runGrid(ctx, src, from, through, visit)
	return err
}

// GridAt returns the grid at the end of an epoch.
func GridAt(ctx context.Context, src history.Source, epoch model.Epoch) (*grid.Grid, error) {
	return runGrid(ctx, src, epoch, epoch, func(model.Seal, *grid.Outcome) error { return nil })
}

// Tokens returns all that the grid holds at the end of an epoch.
func Tokens(ctx context.Context, src history.Source, epoch model.Epoch) ([]*journalpb.Token, error) {
	g, err := GridAt(ctx, src, epoch)
	if err != nil {
		return nil, err
	}
	return g.Query(&journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}}).GetTokens(), nil
}

func runGrid(ctx context.Context, src history.Source, from, through model.Epoch, visit func(model.Seal, *grid.Outcome) error) (*grid.Grid, error) {
	saved, checkpoint, err := src.Checkpoint(ctx, model.ControlLane, 0, max(from, 1)-1)
	if err != nil {
		return nil, err
	}
	g, err := replay.LoadPast(src, checkpoint.GetState())
	if err != nil {
		return nil, err
	}
	err = src.Tape(ctx, model.Grid, saved+1, through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind != model.KindSeal {
				g.Apply(in)
				continue
			}
			seal, err := in.Seal()
			if err != nil {
				return err
			}
			if outcome := g.Seal(ctx, seal); seal.Epoch >= from {
				if err := visit(seal, outcome); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return g.Grid, err
}
