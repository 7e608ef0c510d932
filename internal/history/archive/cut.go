package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// ErrEmpty marks an archive that holds no epoch whole.
var ErrEmpty = errors.New("holds no verified epoch")

// Cut is the end of the history that an archive holds by itself.
type Cut struct {
	// Epoch is the last for which the archive has every input and the hash.
	Epoch model.Epoch
	// Topology is the latest in the archive.
	Topology *journalpb.Topology
	// Ends holds each lane's last archived entry.
	Ends []uint64
	// Lag is set if some lane ends so long before another that the rest of it must be missing.
	Lag error
}

// CutAt returns the cut of the archive as it was when it had so many segments of each lane.
func (a *Archive) CutAt(ctx context.Context, extent []uint64) (Cut, error) {
	topology, err := a.Topology(ctx, extent[model.ControlLane]-1)
	if err != nil {
		return Cut{}, err
	}
	cut := Cut{Topology: topology}
	var ends []*historypb.Position
	for lane, config := range topology.GetLanes() {
		var last *historypb.Summary
		if lane < len(extent) && extent[lane] > 0 {
			if last, err = a.Summary(ctx, model.LaneID(lane), extent[lane]-1); err != nil {
				return Cut{}, err
			}
		}
		at := last.GetEnd()
		if ends = append(ends, at); lane > 0 && cut.Lag == nil {
			control := ends[model.ControlLane]
			if reached := max(at.GetEpoch(), config.AfterEpoch); reached < control.GetEpoch() {
				cut.Lag = a.lag(ctx, extent, model.LaneID(lane), reached, model.ControlLane, control)
			} else {
				cut.Lag = a.lag(ctx, extent, model.ControlLane, control.GetEpoch(), model.LaneID(lane), at)
			}
		}
		// An epoch is known to be whole only once the next has begun.
		whole := min(at.GetVerifiedEpoch(), max(at.GetEpoch(), 1)-1)
		if model.LaneID(lane) == model.ControlLane {
			cut.Epoch = model.Epoch(at.GetChainedEpoch())
		}
		cut.Epoch, cut.Ends = min(cut.Epoch, model.Epoch(max(whole, config.AfterEpoch))), append(cut.Ends, at.GetIndex())
	}
	if cut.Epoch == 0 {
		return Cut{}, fmt.Errorf("archive %s %w yet", a.location, ErrEmpty)
	}
	return cut, nil
}

// mostLag is more than a segment's age and its replicas' turns to archive it.
const mostLag = 3 * time.Minute

// lag returns an ErrPartial if a lane has reached only an epoch long before the end of the one that is ahead.
func (a *Archive) lag(ctx context.Context, extent []uint64, lane model.LaneID, reached uint64, ahead model.LaneID, end *historypb.Position) error {
	seal, _, err := a.SealOf(ctx, &historypb.Origin{Extent: extent}, ahead, reached+1)
	if behind := time.Duration(end.GetTime() - int64(seal.Time)); err == nil && seal.Epoch != 0 && behind > mostLag {
		return fmt.Errorf("archive %s %w: it has lane %d only through epoch %d, %s before lane %d ends; it is a partial copy, or that lane was not being archived",
			a.location, ErrPartial, lane, reached, behind.Round(time.Second), ahead)
	}
	return nil
}

// OpenAt opens an archive as it was when it had the origin's extent and forks.
// For nil, it returns what a restore would begin from now.
func OpenAt(ctx context.Context, location string, at *historypb.Origin) (*Archive, *historypb.Origin, error) {
	a, err := Open(location)
	if err != nil {
		return nil, nil, err
	}
	if at == nil {
		if at, err = a.latest(ctx); err != nil {
			return nil, nil, errors.Join(err, a.Close())
		}
	}
	a.Pin(at.Forks)
	return a, at, nil
}

// latest says what a restore would begin from now. It sets only the epoch, the extent and the forks.
func (a *Archive) latest(ctx context.Context) (*historypb.Origin, error) {
	_, recovered, err := a.Recovery(ctx)
	if err != nil {
		return nil, err
	}
	latest := new(historypb.Origin)
	if latest.Extent, err = a.Extent(ctx); err == nil {
		var cut Cut
		cut, err = a.CutAt(ctx, latest.Extent)
		latest.Epoch = uint64(cut.Epoch)
	}
	// After a recovery each lane forks before the segment that was cut, and takes a while to archive its own.
	if recovered.GetEpoch() > latest.Epoch && (err == nil || errors.Is(err, ErrEmpty)) {
		return &historypb.Origin{Epoch: recovered.Epoch, Extent: recovered.Extent, Forks: recovered.Forks}, nil
	}
	for lane := 0; lane < len(latest.Extent) && err == nil; lane++ {
		var forks []*historypb.Fork
		forks, err = a.forksOf(ctx, model.LaneID(lane), false)
		latest.Forks = append(latest.Forks, uint32(len(forks)))
	}
	return latest, err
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
	seals, entries, err := a.seals(ctx, segment)
	if later := segment.End.Epoch - epoch; err == nil && later < uint64(len(entries)) {
		at := uint64(len(entries)) - 1 - later
		for in := range model.Inputs(seals[at]) {
			seal, err := in.Seal()
			return seal, entries[at], err
		}
	}
	return model.Seal{}, 0, err
}

func recoveryKey(number uint64) string { return fmt.Sprintf("recovery-%d", number) }

// Recovery returns how often the cluster has gone back to its own archive, and to where it last did.
func (a *Archive) Recovery(ctx context.Context) (count uint64, last *historypb.Origin, err error) {
	if err := a.connect(ctx); err != nil {
		return 0, nil, err
	}
	for {
		next := new(historypb.Origin)
		if err := readMessage(ctx, a.bucket, recoveryKey(count+1), next); errors.Is(err, ErrMissing) {
			return count, last, nil
		} else if err != nil {
			return 0, nil, fmt.Errorf("archive %s: %w", a.location, err)
		}
		count, last = count+1, next
	}
}

// AddRecovery fixes where the recovery with that number begins, unless another node already has.
func (a *Archive) AddRecovery(ctx context.Context, number uint64, at *historypb.Origin) error {
	if err := a.connect(ctx); err != nil {
		return err
	}
	return a.createMessage(ctx, recoveryKey(number), at, new(historypb.Origin))
}
