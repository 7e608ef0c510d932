package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// checkedPacks are kept while a checkpoint is checked, since it reads each many times.
const checkedPacks = 32

// ErrUnsound marks a checkpoint from which the archive could not be read.
var ErrUnsound = errors.New("is not whole in the archive")

// laneStart is what a lane has of the horizon's checkpoint.
type laneStart struct {
	// first is the segment before the one in which the checkpoint resumes, since each begins with the state after the last.
	first uint64
	refs  []*journalpb.CheckpointRef
}

// startsAt finds a record's checkpoint in each lane that had begun by then.
func (a *Archive) startsAt(ctx context.Context, h *historypb.Horizon) ([]laneStart, error) {
	at, err := a.latest(ctx)
	if err != nil {
		return nil, err
	}
	return a.startsWithin(ctx, at, h)
}

func (a *Archive) startsWithin(ctx context.Context, at *historypb.Origin, h *historypb.Horizon) (starts []laneStart, _ error) {
	if hash, err := a.HashOf(ctx, at, model.Epoch(h.Epoch)); err != nil {
		return nil, err
	} else if !bytes.Equal(hash[:], h.Hash) {
		return nil, fmt.Errorf("archive %s has another hash for epoch %d than the horizon", a.location, h.Epoch)
	}
	topology, err := a.Topology(ctx, at.Extent[model.ControlLane]-1)
	for lane := 0; err == nil && lane < len(topology.Lanes) && topology.Lanes[lane].AfterEpoch < h.Epoch; lane++ {
		var start laneStart
		start, err = a.startOf(ctx, model.LaneID(lane), at.Extent[lane], h.Epoch)
		starts = append(starts, start)
	}
	return starts, err
}

func (a *Archive) startOf(ctx context.Context, lane model.LaneID, count, epoch uint64) (start laneStart, _ error) {
	resumes := epoch + 1
	if lane == model.ControlLane {
		resumes = epoch
	}
	segment, err := a.find(ctx, lane, count, (*historypb.Position).GetEpoch, resumes)
	for start.first = max(segment.GetNumber(), 1) - 1; err == nil; segment, err = a.Summary(ctx, lane, segment.Number+1) {
		timeline, err := a.timeline(ctx, segment)
		if err != nil {
			return start, err
		}
		for _, ref := range timeline.Checkpoints {
			if ref.Epoch == epoch {
				start.refs = append(start.refs, ref)
			}
		}
		if len(start.refs) >= lane.Shards() {
			return start, nil
		} else if segment.Number+1 == count || segment.End.CheckpointEpoch >= epoch {
			return start, fmt.Errorf("lane %d's checkpoint at epoch %d %w", lane, epoch, ErrUnsound)
		}
	}
	return start, err
}

// StartAt returns each lane's first segment that a record needs, once it has read all of its checkpoint from the archive.
func (a *Archive) StartAt(ctx context.Context, h *historypb.Horizon) ([]uint64, error) {
	starts, err := a.startsAt(ctx, h)
	if err != nil {
		return nil, err
	}
	return a.checkStarts(ctx, h, starts)
}

func (a *Archive) checkStarts(ctx context.Context, h *historypb.Horizon, starts []laneStart) (segments []uint64, _ error) {
	for lane, start := range starts {
		for _, ref := range start.refs {
			if err := a.checkCheckpoint(ctx, model.LaneID(lane), ref); errors.Is(err, packs.ErrLost) || errors.Is(err, packs.ErrNotAgreed) {
				return nil, fmt.Errorf("the checkpoint at epoch %d %w: %w", h.Epoch, ErrUnsound, err)
			} else if err != nil {
				return nil, err
			}
		}
		segments = append(segments, start.first)
	}
	return segments, nil
}

func (a *Archive) checkCheckpoint(ctx context.Context, lane model.LaneID, ref *journalpb.CheckpointRef) error {
	if ref.Layout == nil { // Its bytes are in the segments.
		return nil
	}
	cache, _ := lru.New[packs.ID, []byte](checkedPacks) // The only error is for a size that is not positive.
	read := func(r packs.Range) (data []byte, err error) {
		data, cached := cache.Get(packs.IDOf(r.Pack))
		if !cached {
			if data, err = a.ReadPack(ctx, lane, r.Pack); err != nil {
				return nil, err
			}
			cache.Add(packs.IDOf(r.Pack), data)
		}
		return data[r.Offset:][:r.Size:r.Size], nil
	}
	for _, p := range ref.Layout.Packs {
		if _, err := read(packs.Whole(p)); err != nil {
			return err
		}
	}
	if ref.Digest == 0 {
		return nil
	}
	return packs.Check(lane, ref, packs.Open(ref.Layout, read))
}
