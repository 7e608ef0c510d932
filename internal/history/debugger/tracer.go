package debugger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// maxTracedBytes bounds what a tracer keeps of all cells, and a quarter of it, of one.
	maxTracedBytes = 256 << 20
	// noteBytes is about the size of a note with its cause, and of a kept input without its body.
	noteBytes = 256
	// Watching is slow, so a cell's first replay watches only its last epochs, and each later one many times more.
	firstWatched, watchedGrowth, mostWatched = 8, 32, 1 << 20
)

// tracer replays cells under observation, and keeps the latest epochs of each.
// Questions walk back in time, so they mostly find the next epoch already there.
type tracer struct {
	src       history.Source
	stretches map[model.CellID]*stretch
	bytes     int
	replayed  *atomic.Uint64
}

// stretch is what one replay of a cell showed of the epochs from..through.
type stretch struct {
	// began is the first epoch that was watched. Causes before it are unknown.
	began, from, through model.Epoch
	epochs               map[model.Epoch]*tracedEpoch
	bytes                int
	// watched is how many epochs it was to watch.
	watched model.Epoch
}

type tracedEpoch struct {
	inputs  []model.Input
	notes   []note
	records []record.Packed
	bytes   int
}

// note is what the observer was told of a record.
type note struct {
	cause  cell.Cause
	detail cell.Detail
}

// spot is a record of a job that the viewer may see.
type spot struct {
	job  *reprisev1.Job
	cell model.CellID
	cell.Place
	// block is set if a search has found the record in it.
	block []byte
}

func (s spot) place() *reprisev1.Place {
	return &reprisev1.Place{Job: s.job.Id, Part: uint32(s.cell.Part()), Epoch: uint64(s.Epoch), Index: uint32(s.Index)}
}

func (s spot) at(epoch model.Epoch, index int) spot {
	s.Place, s.block = cell.Place{Epoch: epoch, Index: index}, nil
	return s
}

// epoch returns what a cell took and wrote in the spot's epoch.
func (t *tracer) epoch(ctx context.Context, at spot) (*tracedEpoch, error) {
	s := t.stretches[at.cell]
	if s == nil || at.Epoch < s.from || at.Epoch > s.through {
		var err error
		if s, err = t.trace(ctx, at, at.Epoch); err != nil {
			return nil, err
		}
	}
	return s.epoch(at.Epoch), nil
}

// record returns a record and what was noted of it.
func (t *tracer) record(ctx context.Context, at spot) (*reprisev1.Record, note, error) {
	e, err := t.epoch(ctx, at)
	if err != nil {
		return nil, note{}, err
	}
	if at.Index >= len(e.records) {
		return nil, note{}, refuse(ErrNotFound, "%v wrote %d records in epoch %d, so there is no record %d; they count from 0",
			at.cell, len(e.records), at.Epoch, at.Index)
	}
	r, err := e.records[at.Index].Decode()
	return r, e.notes[at.Index], err
}

// cause returns the cause of a record or, unless item is negative, of one item in
// the crossing that it sent. It replays from ever earlier checkpoints until that is known.
func (t *tracer) cause(ctx context.Context, at spot, item int) (*cell.Cause, error) {
	for {
		_, n, err := t.record(ctx, at)
		if err != nil {
			return nil, err
		}
		cause := &n.cause
		if item >= 0 && item < len(n.detail.Contents) {
			cause = n.detail.Contents[item]
		} else if carried := len(n.detail.Contents); carried > 0 {
			// A crossing leaves once its input is done, and what came last in that may have added nothing to it.
			cause = n.detail.Contents[carried-1]
		}
		if known(cause) {
			return cause, nil
		}
		began, start := t.stretches[at.cell].began, model.Epoch(at.job.StartEpoch)
		if began <= start {
			return nil, fmt.Errorf("record %d of %v in epoch %d has no cause", at.Index, at.cell, at.Epoch)
		}
		if _, err := t.trace(ctx, at, began-min(at.Epoch-began+1, began-start)); err != nil {
			return nil, err
		}
	}
}

func known(c *cell.Cause) bool {
	return c != nil && (c.Delivery.Epoch != 0 || c.Kind != 0 && (c.Earlier == nil || known(c.Earlier)))
}

// trace replays a cell through the spot's epoch, from a checkpoint before another.
func (t *tracer) trace(ctx context.Context, at spot, from model.Epoch) (*stretch, error) {
	if t.bytes > maxTracedBytes {
		clear(t.stretches)
		t.bytes = 0
	}
	s := &stretch{through: at.Epoch, epochs: map[model.Epoch]*tracedEpoch{}, watched: firstWatched}
	if old := t.stretches[at.cell]; old != nil {
		s.watched = min(old.watched*watchedGrowth, mostWatched)
	}
	var marker model.Epoch
	traced, err := replay.Trace(ctx, t.src, at.cell, replay.TraceOptions{
		Start: model.Epoch(at.job.StartEpoch), From: from, Through: at.Epoch,
		Watched: min(from, at.Epoch-min(s.watched, at.Epoch)), Progress: t.count,
		Input: func(in *model.Input) {
			if in.Kind == model.KindMarker {
				marker = in.Epoch
				return
			}
			// The body is copied, or it would keep the whole batch that it came in.
			e, kept := s.grow(marker, noteBytes+len(in.Body)), *in
			kept.Body = slices.Clone(in.Body)
			e.inputs = append(e.inputs, kept)
		},
		Record: func(at cell.Place, cause cell.Cause, detail cell.Detail, _ func() *cell.View) {
			e := s.grow(at.Epoch, noteBytes*(1+len(detail.Contents))+len(detail.Value))
			e.notes = append(e.notes, note{cause, detail})
		},
		Block: func(digest model.CellDigest, records []byte) {
			s.grow(digest.Epoch, len(records)).records = slices.Collect(record.All(slices.Clone(records)))
			s.trim(digest.Epoch)
		},
	})
	if err != nil {
		return nil, err
	}
	s.began, s.from = traced.First, max(s.from, traced.First)
	if old := t.stretches[at.cell]; old != nil {
		t.bytes -= old.bytes
	}
	t.stretches[at.cell], t.bytes = s, t.bytes+s.bytes
	return s, nil
}

// count notes the progress of a replay.
func (t *tracer) count(epochs uint64) { t.replayed.Add(epochs) }

func (s *stretch) epoch(epoch model.Epoch) *tracedEpoch {
	if s.epochs[epoch] == nil {
		s.epochs[epoch] = new(tracedEpoch)
	}
	return s.epochs[epoch]
}

func (s *stretch) grow(epoch model.Epoch, bytes int) *tracedEpoch {
	e := s.epoch(epoch)
	e.bytes, s.bytes = e.bytes+bytes, s.bytes+bytes
	return e
}

// trim forgets the oldest epochs of a stretch that is too large, but only those before keep.
func (s *stretch) trim(keep model.Epoch) {
	if s.bytes <= maxTracedBytes/4 {
		return
	}
	for _, epoch := range slices.Sorted(maps.Keys(s.epochs)) {
		if epoch >= keep || s.bytes <= maxTracedBytes/8 {
			return
		}
		s.bytes, s.from = s.bytes-s.epochs[epoch].bytes, epoch+1
		delete(s.epochs, epoch)
	}
}
