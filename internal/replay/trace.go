package replay

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// TraceOptions say which epochs Trace runs, and who watches. Any function may be nil.
type TraceOptions struct {
	// The replay starts at the latest checkpoint before From, but not before
	// Start, the epoch in which the cell's job began.
	Start, From, Through model.Epoch
	// Watched is the first epoch that the functions are told of. Those before it run several times as fast.
	Watched model.Epoch
	// Input gets each input before the cell does, and the marker of each epoch that is not skipped. It may keep the body.
	Input func(*model.Input)
	// Record is told of each record as it is written. inspect describes the cell at that moment.
	Record func(at cell.Place, cause cell.Cause, detail cell.Detail, inspect func() *cell.View)
	// Progress is told how many more epochs have been run, watched or not.
	Progress func(epochs uint64)
	// Block gets each block once it has matched its saved digest. The records are valid during the call.
	Block func(digest model.CellDigest, records []byte)
}

// Traced is the outcome of Trace.
type Traced struct {
	// First is the first epoch that was run and watched.
	First model.Epoch
	// View is the cell after the last epoch, or nil if it is not live.
	View func() *cell.View
}

// DivergedError says that a cell did not do what it did live.
type DivergedError struct{ *reprisev1.Divergence }

func (e DivergedError) Error() string {
	return fmt.Sprintf("replay differs from the live run at record %d of job %d part %d in epoch %d; `reprise replay %d` shows how",
		e.Index, e.Job, e.Part, e.Epoch, e.Job)
}

// Trace runs one cell under observation, and checks each block against its saved digest.
func Trace(ctx context.Context, src history.Source, id model.CellID, options TraceOptions) (Traced, error) {
	wanted := func(other model.CellID) bool { return other == id }
	after, state, err := stateBefore(ctx, src, id.Lane(), id.Shard(), []model.CellID{id}, wanted, options.From)
	if err != nil {
		return Traced{}, err
	}
	p := &partReplay{cell: id}
	if p.player, err = newPlayer(state, new(cell.Programs), wanted, p.compare); err != nil {
		return Traced{}, err
	}
	from := max(after+1, options.Start)
	traced := Traced{First: max(from, options.Watched), View: func() *cell.View { return p.player.set.Inspect(id) }}
	for from <= options.Through {
		last := options.Through
		if from < traced.First {
			last = min(last, traced.First-1)
		} else if from == traced.First {
			p.watch(options, traced.View)
		}
		through, err := p.readDigests(ctx, src, from, last)
		if err == nil {
			err = p.replay(ctx, src, from, through)
		}
		if err != nil {
			return Traced{}, fmt.Errorf("replay %v from epoch %d: %w", id, from, err)
		}
		if p.mismatch != nil {
			return Traced{}, DivergedError{p.mismatch.explain(ctx, src)}
		}
		if options.Progress != nil {
			options.Progress(uint64(through + 1 - from))
		}
		from = through + 1
	}
	return traced, nil
}

func (p *partReplay) watch(options TraceOptions, view func() *cell.View) {
	if p.onMatch, p.player.listener = options.Block, options.Input; options.Record != nil {
		p.player.set.Observe(func(_ model.CellID, at cell.Place, cause cell.Cause, detail cell.Detail) {
			options.Record(at, cause, detail, view)
		})
	}
}
