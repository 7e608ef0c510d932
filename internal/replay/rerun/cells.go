package rerun

import (
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/replay"
)

// A job may hold far more than the node that reruns it. Its parts talk to each other, so they
// cannot take turns as in a replay. Those that are not running go to the disk instead.

// maxShelvedBytes bounds all that a rerun writes there, to about ten minutes of work.
const maxShelvedBytes = 64 << 30

type shelving struct {
	files   func(bytes int64) (stored.File, error)
	written int64
	runs    uint64
}

// push gives an input to its part, or a marker to all.
func (w *world) push(in *model.Input) error {
	if in.Kind != model.KindMarker {
		p := w.parts[in.Cell.Part()]
		p.roused = true
		return p.set.Push(in)
	}
	for _, p := range w.parts {
		wake := p.set.Wake()
		p.roused = wake != 0 && wake <= w.seal.Time
		if err := p.set.Push(in); err != nil {
			return err
		}
	}
	return nil
}

// runCells runs each part until it has taken all that it was given.
func (w *world) runCells(ctx context.Context) error {
	for _, p := range w.parts {
		room := func(allocating int64) error { return p.makeRoom(ctx, allocating) }
		if p.roused && len(w.parts) > 1 {
			if err := p.recall(room); err != nil {
				return err
			}
		}
		if err := p.set.RunAll(room); err != nil {
			return err
		}
	}
	return nil
}

// recall readies the part to run.
func (p *part) recall(room func(int64) error) error {
	p.runs++
	p.roused, p.ranIn = false, p.runs
	size := p.cell().ShelvedBytes()
	// Loading takes the saved bytes, and the objects that they become.
	if err := room(3 * size); err != nil || size == 0 {
		return err
	}
	return p.cell().Unshelve()
}

// makeRoom shelves other parts until there is room for this one to allocate.
func (p *part) makeRoom(ctx context.Context, allocating int64) error {
	for {
		err := replay.CheckRoom(ctx, allocating)
		if !errors.As(err, new(replay.NoRoomError)) || p.files == nil || p.written > maxShelvedBytes {
			return err
		}
		// Parts run in turn, so the one that ran last is needed last.
		var last *part
		for _, other := range p.parts {
			if c := other.cell(); other != p && c != nil && c.Footprint() > 0 && (last == nil || other.ranIn > last.ranIn) {
				last = other
			}
		}
		if last == nil {
			return replay.CheckRoom(ctx, allocating)
		}
		if failure := p.shelve(last.cell()); failure != nil {
			return fmt.Errorf("%w (and a part cannot be kept on the disk: %w)", err, failure)
		}
	}
}

func (s *shelving) shelve(c *cell.Cell) error {
	file, err := s.files(c.Footprint())
	if err != nil {
		return err
	}
	err = c.Shelve(file)
	s.written += c.ShelvedBytes()
	return err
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
