package index

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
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
			digests, err := digestsOf(in, new(model.DigestReader))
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

// Checkpoints lists the epochs at which every shard of the lane has a checkpoint.
func (l *Lane) Checkpoints() ([]uint64, error) {
	var epochs []uint64
	for number := uint64(0); ; number++ {
		s, err := l.segment(number)
		if err != nil {
			return nil, err
		}
		if epochs = append(epochs, s.Checkpoints...); s.builder != nil {
			return epochs, nil
		}
	}
}

// FindCheckpoint says where a shard's latest lasting checkpoint at or before an epoch lies, or returns nil.
func (l *Lane) FindCheckpoint(ctx context.Context, shard int, at model.Epoch) (*journalpb.CheckpointRef, error) {
	// Once every shard has a checkpoint at that epoch or later, no older one is added.
	s, err := l.find((*historypb.Position).GetCheckpointEpoch, uint64(at))
	for ; err == nil; s, err = l.segment(s.Number - 1) {
		t, err := s.timeline(ctx)
		if err != nil {
			return nil, err
		}
		for _, ref := range slices.Backward(t.Checkpoints) {
			if int(ref.Shard) == shard && ref.Epoch <= uint64(at) {
				return ref, nil
			}
		}
		if s.Number == 0 {
			break
		}
	}
	return nil, err
}
