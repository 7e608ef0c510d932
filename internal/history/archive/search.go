package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// find returns the first of a lane's count segments that ends with reach at want or beyond, or else the last.
// Most searches are for a late one, so it begins at the end, and seldom needs an ancestor's archive.
func (a *Archive) find(ctx context.Context, lane model.LaneID, count uint64, reach func(*historypb.Position) uint64, want uint64) (*historypb.Summary, error) {
	// The segment is one from low through high.
	low, high := uint64(0), count-1
	for back := uint64(0); ; back = 2*back + 1 {
		number := high - min(back, (high-low)/2)
		segment, err := a.Summary(ctx, lane, number)
		if errors.Is(err, ErrMissing) || errors.Is(err, errDamaged) {
			if holes, _ := a.Holes(ctx, lane); holes.At(number) != nil {
				if low, high, err = a.beside(ctx, holes.At(number), low, high, func(at *historypb.Position) bool { return reach(at) >= want }); err == nil {
					continue
				}
			}
		}
		switch {
		case err != nil:
			return nil, err
		case number > low && reach(segment.Start) >= want:
			high = number - 1
		case number < high && reach(segment.End) < want:
			low = number + 1
		default:
			return segment, nil
		}
	}
}

// beside narrows a search to the side of a hole on which something is first reached. It fails if that is in the hole.
func (a *Archive) beside(ctx context.Context, h *historypb.Hole, low, high uint64, reached func(*historypb.Position) bool) (_, _ uint64, _ error) {
	if h.To <= high {
		if after, err := a.Summary(ctx, model.LaneID(h.Lane), h.To); err != nil || !reached(after.Start) {
			return h.To, high, err
		}
	}
	if h.From > low {
		if before, err := a.Summary(ctx, model.LaneID(h.Lane), h.From-1); err != nil || reached(before.End) {
			return low, h.From - 1, err
		}
	}
	return 0, 0, index.Gone(h)
}

func (a *Archive) timeline(ctx context.Context, segment *historypb.Summary) (*historypb.Timeline, error) {
	receipt, holder, err := a.receipt(ctx, segmentID{model.LaneID(segment.Lane), segment.Number})
	if err != nil {
		return nil, err
	}
	if timeline, cached := holder.timelines.Get(string(receipt.Sha256)); cached {
		return timeline, nil
	}
	data, err := holder.readSection(ctx, receipt.Object, segment.Timeline)
	if err != nil {
		return nil, err
	}
	timeline := new(historypb.Timeline)
	if err = proto.Unmarshal(data, timeline); err == nil {
		holder.timelines.Add(string(receipt.Sha256), timeline)
	}
	return timeline, err
}

// SealOf returns a lane's seal or marker of an epoch, and its entry, or zeros if the archive has none.
// The archive must have been opened at that origin.
func (a *Archive) SealOf(ctx context.Context, at *historypb.Origin, lane model.LaneID, epoch uint64) (model.Seal, uint64, error) {
	if int(lane) >= len(at.Extent) || at.Extent[lane] == 0 {
		return model.Seal{}, 0, nil
	}
	segment, err := a.find(ctx, lane, at.Extent[lane], (*historypb.Position).GetEpoch, epoch)
	if err != nil {
		return model.Seal{}, 0, err
	}
	timeline, err := a.timeline(ctx, segment)
	seals, entries := timeline.GetSeals(), timeline.GetSealEntries()
	if later := segment.End.Epoch - epoch; err == nil && later < uint64(len(entries)) {
		at := uint64(len(entries)) - 1 - later
		for in := range model.Inputs(seals[at]) {
			seal, err := in.Seal()
			return seal, entries[at], err
		}
	}
	return model.Seal{}, 0, err
}

// HashOf returns the hash of an epoch that the archive holds. The archive must have been opened at that origin.
func (a *Archive) HashOf(ctx context.Context, at *historypb.Origin, epoch model.Epoch) (model.Hash, error) {
	segment, err := a.find(ctx, model.ControlLane, at.Extent[model.ControlLane], (*historypb.Position).GetChainedEpoch, uint64(epoch))
	if err != nil {
		return model.Hash{}, err
	}
	timeline, err := a.timeline(ctx, segment)
	hashes := model.SplitHashes(timeline.GetHashes())
	if later := segment.End.ChainedEpoch - uint64(epoch); err == nil && later < uint64(len(hashes)) {
		return hashes[uint64(len(hashes))-1-later], nil
	}
	return model.Hash{}, cmp.Or(err, fmt.Errorf("the hash of epoch %d is %w", epoch, ErrMissing))
}
