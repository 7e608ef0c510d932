package replay

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
)

// TraceOptions say which epochs Trace runs, and who watches. Any function may be nil.
type TraceOptions struct {
	// The replay starts at the latest checkpoint before From, but not before
	// Start, the epoch in which the cell's job began.
	Start, From, Through model.Epoch
	// Input gets each input before the cell does, markers too. It may keep the body.
	Input func(*model.Input)
	// Record is told of each record as it is written. inspect describes the cell at that moment.
	Record func(at cell.Place, cause cell.Cause, detail cell.Detail, inspect func() *cell.View)
	// Block gets each block once it has matched its saved digest. The records are valid during the call.
	Block func(digest model.CellDigest, records []byte)
}

// Traced is the outcome of Trace.
type Traced struct {
	// First is the first epoch that was run.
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
	after, checkpoint, err := src.Checkpoint(ctx, id.Lane(), id.Shard(), options.From-1)
	if err != nil {
		return Traced{}, fmt.Errorf("read the checkpoint of %v before epoch %d: %w", id, options.From, err)
	}
	wanted := func(other model.CellID) bool { return other == id }
	var state []byte
	if after >= options.Start {
		if state, err = filterState(checkpoint.GetState(), wanted); err != nil {
			return Traced{}, err
		}
	}
	p := &partReplay{cell: id, onMatch: options.Block}
	if p.player, err = newPlayer(state, new(cell.Programs), wanted, p.compare); err != nil {
		return Traced{}, err
	}
	traced := Traced{First: max(after+1, options.Start), View: func() *cell.View { return p.player.set.Inspect(id) }}
	if options.Record != nil {
		p.player.set.Observe(func(_ model.CellID, at cell.Place, cause cell.Cause, detail cell.Detail) {
			options.Record(at, cause, detail, traced.View)
		})
	}
	if options.Input != nil {
		src = tapped{src, id, options.Input}
	}
	for from := traced.First; from <= options.Through; from += jobChunkEpochs {
		if err := p.replay(ctx, src, from, min(from+jobChunkEpochs-1, options.Through)); err != nil {
			return Traced{}, fmt.Errorf("replay %v from epoch %d: %w", id, from, err)
		}
		if p.mismatch != nil {
			return Traced{}, DivergedError{p.mismatch.explain(ctx, src)}
		}
	}
	return traced, nil
}

// tapped shows each input of one cell's tape to a listener.
type tapped struct {
	history.Source
	cell     model.CellID
	listener func(*model.Input)
}

func (t tapped) Tape(ctx context.Context, id model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if id != t.cell {
		return t.Source.Tape(ctx, id, from, through, yield)
	}
	return t.Source.Tape(ctx, id, from, through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			t.listener(in)
		}
		return yield(inputs)
	})
}
