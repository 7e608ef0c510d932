package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// One lineage has two runs if folders were put back and started without a recovery, and each may have been the first to archive some lane.
// Seals show roughly where they part. A lane that was behind may differ in earlier epochs too, which only the hashes show.

// sharedThrough returns the epoch after which a lane's markers contradict the control lane's seals, or the greatest number if none does.
func (a *Archive) sharedThrough(ctx context.Context, extent []uint64, lane model.LaneID, addedAfter uint64) (uint64, error) {
	if lane == model.ControlLane || int(lane) >= len(extent) || extent[lane] == 0 {
		return math.MaxUint64, nil
	}
	control, failure := a.Summary(ctx, model.ControlLane, extent[model.ControlLane]-1)
	own, err := a.Summary(ctx, lane, extent[lane]-1)
	if failure = cmp.Or(failure, err); failure != nil || control.End.Epoch <= addedAfter {
		return math.MaxUint64, failure
	}
	differs := func(epoch uint64) bool {
		seal, _, unsealed := a.SealOf(ctx, &historypb.Origin{Extent: extent}, model.ControlLane, epoch)
		marker, _, err := a.SealOf(ctx, &historypb.Origin{Extent: extent}, lane, epoch)
		// Damage is left to its readers, and what has expired was shared.
		if err = cmp.Or(unsealed, err); !errors.Is(err, errDamaged) && !errors.Is(err, history.ErrExpired) {
			failure = cmp.Or(failure, err)
		}
		return err == nil && marker.Time != seal.Time
	}
	last := max(min(own.End.Epoch, control.End.Epoch), addedAfter+1)
	if !differs(last) {
		return math.MaxUint64, failure
	}
	shared := sort.Search(int(last-addedAfter), func(i int) bool { return differs(addedAfter + 1 + uint64(i)) })
	return addedAfter + uint64(shared), failure
}

// vouchedThrough returns the last epoch, up to end, whose hash follows from the lanes' digests. No lane's seals may differ through the epoch after end.
func (a *Archive) vouchedThrough(ctx context.Context, extent []uint64, end model.Epoch) (model.Epoch, error) {
	at := &historypb.Origin{Extent: extent}
	// What a shared seal calls hashed was so before the runs parted.
	shared, err := lastTimedSeal(end+1, func(epoch model.Epoch) (model.Seal, error) {
		seal, _, err := a.SealOf(ctx, at, model.ControlLane, uint64(epoch))
		return seal, err
	})
	if err != nil || shared.Chained >= end {
		return end, err
	}
	lanes := make([]map[model.Epoch][]model.CellDigest, len(extent))
	for lane, count := range extent {
		if lanes[lane], err = a.digests(ctx, model.LaneID(lane), count, shared.Chained+1, end); err != nil {
			return end, err
		}
	}
	other, err := a.FirstOtherHash(ctx, at, shared.Chained, end, lanes)
	return cmp.Or(other, end+1) - 1, err
}

// lastTimedSeal returns the last seal, through an epoch, whose time a clock has set. Two runs can each make a later one, with the same time.
func lastTimedSeal(epoch model.Epoch, sealOf func(model.Epoch) (model.Seal, error)) (model.Seal, error) {
	seal, err := sealOf(epoch)
	for err == nil && seal.Epoch > 1 {
		before, err := sealOf(seal.Epoch - 1)
		if err != nil && !IsLoss(err) {
			return seal, err
		} else if seal.Time-before.Time != model.BlindGap || before.Epoch != seal.Epoch-1 {
			break
		}
		seal = before
	}
	return seal, err
}

// checkSameRun keeps a log from going on from another run's entries, given the archived segment before its next. Two runs can give the same summary to each segment
// in which they differ only after a seal that they share. So it compares the ends of the segments that may have been written since they parted.
func (a *Archiver) checkSameRun(ctx context.Context, before *historypb.Summary, divergences []*journalpb.Divergence) error {
	// mostCompared bounds the cost while a stalled lane holds the hashes back.
	const mostCompared = 4
	compareEnd := func(segment *historypb.Summary) error {
		lastSeal, err := a.Index.EntryOf(ctx, model.Epoch(segment.End.Epoch))
		if err != nil {
			return err
		}
		return a.Archive.compareEntries(ctx, a.Index, segment, divergences, lastSeal)
	}
	if err := compareEnd(before); err != nil {
		return err
	}
	shared, err := lastTimedSeal(model.Epoch(before.End.Epoch), func(epoch model.Epoch) (model.Seal, error) { return a.Index.SealOf(ctx, epoch) })
	for s := before; err == nil && s.Start.Epoch > uint64(shared.Chained) && s.Number > max(a.released, a.expired) && before.Number-s.Number+1 < mostCompared; {
		if s, err = a.Index.Summary(s.Number - 1); err == nil {
			err = compareEnd(s)
		}
	}
	if IsLoss(err) { // It is mended before the log lets it go.
		return nil
	}
	return err
}

// FirstOtherHash returns the first epoch after one, and up to end, whose saved hash does not follow from each lane's digests, or 0.
func (a *Archive) FirstOtherHash(ctx context.Context, at *historypb.Origin, after, end model.Epoch, lanes []map[model.Epoch][]model.CellDigest) (_ model.Epoch, err error) {
	var hash model.Hash
	if after > 0 {
		hash, err = a.HashOf(ctx, at, after)
	}
	for epoch := after + 1; epoch <= end && err == nil; epoch++ {
		seal, _, unsealed := a.SealOf(ctx, at, model.ControlLane, uint64(epoch))
		saved, unhashed := a.HashOf(ctx, at, epoch)
		var sums []model.Hash
		for _, lane := range lanes[:min(seal.Lanes+1, len(lanes))] {
			sums = append(sums, model.LaneDigest(lane[epoch]))
		}
		if hash, err = model.EpochHash(hash, epoch, sums), cmp.Or(unsealed, unhashed); err == nil && hash != saved {
			return epoch, nil
		}
	}
	return 0, err
}

// digests returns at least those of some epochs, from a lane's first count segments.
func (a *Archive) digests(ctx context.Context, lane model.LaneID, count uint64, from, through model.Epoch) (map[model.Epoch][]model.CellDigest, error) {
	byEpoch := map[model.Epoch][]model.CellDigest{}
	for epoch := uint64(from); count > 0 && epoch <= uint64(through); {
		segment, err := a.find(ctx, lane, count, (*historypb.Position).GetVerifiedEpoch, epoch)
		if err != nil || segment.End.VerifiedEpoch < epoch {
			return byEpoch, err
		}
		timeline, err := a.timeline(ctx, segment)
		for i, index := range timeline.GetDigestEntries() {
			if err == nil && timeline.DigestEpochs[i] >= epoch && (i == 0 || timeline.DigestEpochs[i-1] < uint64(through)) {
				err = a.readDigests(ctx, segment, index, timeline.DigestEpochs[i], byEpoch)
			}
		}
		if err != nil {
			return nil, err
		}
		epoch = segment.End.VerifiedEpoch + 1
	}
	return byEpoch, nil
}

// readDigests adds those of the input in an entry that ends with an epoch.
func (a *Archive) readDigests(ctx context.Context, segment *historypb.Summary, index, last uint64, byEpoch map[model.Epoch][]model.CellDigest) error {
	entries, err := a.ReadEntries(ctx, model.LaneID(segment.Lane), segment.Number, index, index+1)
	if err != nil {
		return err
	}
	for in := range model.Inputs(entries[0]) {
		var saved journalpb.Digests
		if in.Kind == model.KindDigests && proto.Unmarshal(in.Body, &saved) == nil && saved.ThroughEpoch == last {
			digests, err := model.ReadDigests(saved.Cells)
			for _, d := range digests {
				byEpoch[d.Epoch] = append(byEpoch[d.Epoch], d)
			}
			return err
		}
	}
	return nil
}
