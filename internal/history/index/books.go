package index

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

func (l *Lane) cellDigestsSpan(cell model.CellID, at cellPlace) span {
	return func(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error) {
		s, err := l.holding(ctx, (*historypb.Position).GetVerifiedEpoch, uint64(from))
		if err != nil {
			return 0, err
		}
		c, err := s.cell(ctx, cell, at)
		through = min(through, model.Epoch(s.End.VerifiedEpoch))
		for d := range c.eachDigest(cell) {
			if d.Epoch >= from && d.Epoch <= through {
				out.data = model.AppendDigests(out.data, d)
			}
		}
		return through, err
	}
}

func (l *Lane) laneDigestsSpan(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error) {
	s, err := l.holding(ctx, (*historypb.Position).GetVerifiedEpoch, uint64(from))
	if err != nil {
		return 0, err
	}
	t, err := s.timeline(ctx)
	if err != nil {
		return 0, err
	}
	through = min(through, model.Epoch(s.End.VerifiedEpoch))
	visit := func(_ uint64, entry []byte) error {
		for in := range model.Inputs(entry) {
			if in.Kind != model.KindDigests {
				continue
			}
			_, digests, err := ledger.ReadDigests(in.Body, new(model.DigestReader))
			if err != nil {
				return err
			}
			outside := func(d model.CellDigest) bool { return d.Epoch < from || d.Epoch > through }
			out.data = model.AppendDigests(out.data, slices.DeleteFunc(digests, outside)...)
		}
		return nil
	}
	first, _ := slices.BinarySearch(t.DigestEpochs, uint64(from))
	for i := first; i < len(t.DigestEntries); i++ {
		if index := t.DigestEntries[i]; i == first || index != t.DigestEntries[i-1] {
			if err := l.EachEntry(ctx, index, index+1, visit); err != nil {
				return 0, err
			}
		}
		if t.DigestEpochs[i] >= uint64(through) {
			break
		}
		if i+1 == len(t.DigestEntries) || t.DigestEntries[i+1] != t.DigestEntries[i] {
			if err := out.endEpoch(model.Epoch(t.DigestEpochs[i])); err != nil {
				return 0, err
			}
		}
	}
	return through, nil
}

func (l *Lane) hashesSpan(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error) {
	s, err := l.holding(ctx, (*historypb.Position).GetChainedEpoch, uint64(from))
	if err != nil {
		return 0, err
	}
	t, err := s.timeline(ctx)
	if err != nil {
		return 0, err
	}
	through = min(through, model.Epoch(s.End.ChainedEpoch))
	end := func(epoch model.Epoch) int { return int(uint64(epoch)-s.Start.ChainedEpoch) * len(model.Hash{}) }
	out.data = append(out.data, t.Hashes[end(from-1):end(through)]...)
	return through, nil
}

func (l *Lane) timesSpan(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error) {
	seals, _, err := l.sealsFrom(ctx, from)
	if err != nil {
		return 0, err
	}
	through = min(through, from+model.Epoch(len(seals))-1)
	for _, packed := range seals[:through-from+1] {
		for in := range model.Inputs(packed) {
			seal, err := in.Seal()
			if err != nil {
				return 0, err
			}
			out.data = binary.LittleEndian.AppendUint64(out.data, uint64(seal.Time))
		}
	}
	return through, nil
}

// listedCheckpoints has the answer of Checkpoints for the first so many segments, so that only the first call reads every summary.
type listedCheckpoints struct {
	stale atomic.Bool

	mu       sync.Mutex
	segments uint64
	epochs   []uint64
}

// Checkpoints lists the epochs at which every shard of the lane has a checkpoint.
func (l *Lane) Checkpoints() ([]uint64, error) {
	listed := &l.listed
	listed.mu.Lock()
	defer listed.mu.Unlock()
	if listed.stale.Swap(false) || listed.segments > l.Closed() {
		listed.segments, listed.epochs = 0, nil
	}
	add := func(s *historypb.Summary) {
		listed.segments, listed.epochs = s.Number+1, append(listed.epochs, s.Checkpoints...)
	}
	for {
		const rowsAtOnce = readBytes / RowBytes
		next := l.Holes().Skip(listed.segments)
		if next+rowsAtOnce <= l.Closed() && l.Gap() == nil {
			if _, err := l.scanRows(next, rowsAtOnce, add); err != nil {
				return nil, err
			}
		} else if s, err := l.segment(next); err != nil {
			return nil, err
		} else if s.builder != nil {
			return slices.Concat(listed.epochs, s.Checkpoints), nil
		} else {
			add(s.Summary)
		}
	}
}

// FindCheckpoint says where a shard's latest lasting checkpoint at or before an epoch lies, or returns nil.
func (l *Lane) FindCheckpoint(ctx context.Context, shard int, at model.Epoch) (*journalpb.CheckpointRef, error) {
	// Once every shard has a checkpoint at that epoch or later, no older one is added.
	s, err := l.find((*historypb.Position).GetCheckpointEpoch, uint64(at))
	for err == nil {
		var t *historypb.Timeline
		if s.WithoutCheckpoint&(1<<shard) == 0 {
			if t, err = s.timeline(ctx); err != nil {
				return nil, err
			}
		}
		for _, ref := range slices.Backward(t.GetCheckpoints()) {
			if int(ref.Shard) == shard && ref.Epoch <= uint64(at) {
				return ref, nil
			}
		}
		searched := s.Number
		if h := l.Holes().At(searched); h != nil {
			searched = h.From
		}
		if searched == 0 {
			break
		}
		s, err = l.segment(searched - 1)
	}
	return nil, err
}
