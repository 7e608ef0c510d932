package index

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// Packs are those of a lane's checkpoints.
type Packs interface {
	// Read returns a range from wherever it can be had, or packs.ErrLost.
	Read(ctx context.Context, r packs.Range) ([]byte, error)
	// Has reports whether the node's own disk has a pack.
	Has(p *journalpb.Pack) bool
}

// Lasting returns each shard's latest lasting checkpoint, or nil for one that has none.
func (l *Lane) Lasting() []*journalpb.CheckpointRef {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clone(l.open.books.Lasting)
}

// ResumeIndex returns the first entry that a copy needs after any of those checkpoints.
func ResumeIndex(refs []*journalpb.CheckpointRef) uint64 {
	oldest := uint64(math.MaxUint64)
	for _, ref := range refs {
		oldest = min(oldest, ref.GetResumeIndex())
	}
	return oldest
}

// Holds reports whether the node could start copies from those checkpoints by itself.
func (l *Lane) Holds(refs []*journalpb.CheckpointRef) bool {
	for _, ref := range refs {
		for _, p := range ref.GetLayout().GetPacks() {
			if !l.Packs.Has(p) {
				return false
			}
		}
	}
	return true
}

// CheckpointsIn returns the lasting checkpoints that were completed in a segment.
func (l *Lane) CheckpointsIn(ctx context.Context, number uint64) ([]*journalpb.CheckpointRef, error) {
	s, err := l.segment(number)
	if err != nil {
		return nil, err
	}
	t, err := s.timeline(ctx)
	return t.GetCheckpoints(), err
}

// LocalPacks yields the packs of the lasting checkpoints that the node's log still names, newest first.
func (l *Lane) LocalPacks(ctx context.Context) iter.Seq2[*journalpb.Pack, error] {
	return func(yield func(*journalpb.Pack, error) bool) {
		l.mu.RLock()
		count := l.open.number + 1
		l.mu.RUnlock()
		later := map[uint32]*journalpb.Layout{}
		for refs := l.Lasting(); ; count-- {
			for _, ref := range slices.Backward(refs) {
				if ref.GetLayout() == nil {
					continue
				}
				for _, p := range packs.Beyond(ref.Layout, later[ref.Shard]) {
					if !yield(p, nil) {
						return
					}
				}
				later[ref.Shard] = ref.Layout
			}
			if count == 0 {
				return
			}
			s, err := l.segment(count - 1)
			if err == nil && s.Start.GetIndex()+1 < l.Journal.First(l.Lane) {
				return
			} else if err == nil {
				refs, err = l.CheckpointsIn(ctx, count-1)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// readPack remembers a checkpoint that is lost, so that the reader's next try is given the one before.
func (l *Lane) readPack(ctx context.Context, ref *journalpb.CheckpointRef, r packs.Range) ([]byte, error) {
	data, err := l.Packs.Read(ctx, r)
	if !errors.Is(err, packs.ErrLost) && !errors.Is(err, packs.ErrOutOfReach) {
		return data, err
	}
	l.noteLost(ref, err)
	// The reader is getting on, so it must not give up however many are lost.
	return nil, fmt.Errorf("%w: %w", history.ErrBehind, err)
}

func (l *Lane) eachPiece(ctx context.Context, ref *journalpb.CheckpointRef, visit func([]byte) error) error {
	for piece := range packs.Pieces(ref.GetLayout()) {
		data, err := l.readPack(ctx, ref, piece)
		if err == nil {
			err = visit(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WholeCheckpoint is FindCheckpoint for the latest one that passes its Check, and whose packs can all be read.
func (l *Lane) WholeCheckpoint(ctx context.Context, shard int, at model.Epoch) (*journalpb.CheckpointRef, error) {
	for {
		ref, err := l.findAgreed(ctx, shard, at)
		if err == nil {
			err = l.eachPiece(ctx, ref, func([]byte) error { return nil })
		}
		if !errors.Is(err, packs.ErrLost) {
			return ref, err
		}
	}
}
