package rerun

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
)

// push gives an input to its part, or a marker to all.
func (w *world) push(in *model.Input) error {
	if in.Kind != model.KindMarker {
		return w.parts[in.Cell.Part()].set.Push(in)
	}
	for _, p := range w.parts {
		if err := p.set.Push(in); err != nil {
			return err
		}
	}
	return nil
}

// runCells runs each part until it has taken all that it was given.
func (w *world) runCells(ctx context.Context) error {
	for _, p := range w.parts {
		if err := p.set.RunAll(func(allocating int64) error { return replay.CheckRoom(ctx, allocating) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) endEpoch(ctx context.Context) error {
	for _, p := range w.parts {
		p.set.End()
	}
	return w.runCells(ctx)
}

func (w *world) fuel() (sum int64) {
	for _, p := range w.parts {
		sum += p.set.Fuel()
	}
	return sum
}

func (p *part) cell() *cell.Cell { return p.set.Cell(p.id) }
