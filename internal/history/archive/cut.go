package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// ErrEmpty marks an archive that holds no epoch whole.
var ErrEmpty = errors.New("holds no verified epoch")

// Cut is the end of the history that an archive holds by itself.
type Cut struct {
	// Epoch is the last for which the archive has every input and the hash.
	Epoch model.Epoch
	// Topology is the latest in the archive.
	Topology *journalpb.Topology
	// Ends holds each lane's last archived entry, and Times the time of its epoch.
	Ends  []uint64
	Times []int64
	// wholes holds the last epoch that each lane's segments have whole, with its digests or its hash.
	wholes []uint64
	// Lag is set if some lane ends so long before the hashes, or the control lane so long before another, that the rest of it must be missing.
	Lag error
	// Overhangs says that the control lane goes on for long after Epoch, as it does while another is stalled.
	Overhangs bool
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
				cut.Lag = a.lag(ctx, extent, model.LaneID(lane), reached, model.ControlLane, a.hashedEnd(ctx, extent, control))
			} else {
				cut.Lag = a.lag(ctx, extent, model.ControlLane, control.GetEpoch(), model.LaneID(lane), at)
			}
		}
		shared, err := a.sharedThrough(ctx, extent, model.LaneID(lane), config.AfterEpoch)
		if err != nil {
			return Cut{}, err
		}
		// An epoch is known to be whole only once the next has begun.
		whole := min(at.GetVerifiedEpoch(), max(min(at.GetEpoch(), shared), 1)-1)
		if model.LaneID(lane) == model.ControlLane {
			whole = min(whole, at.GetChainedEpoch())
			cut.Epoch = model.Epoch(whole)
		}
		cut.wholes = append(cut.wholes, max(whole, config.AfterEpoch))
		cut.Epoch, cut.Ends = min(cut.Epoch, model.Epoch(max(whole, config.AfterEpoch))), append(cut.Ends, at.GetIndex())
		cut.Times = append(cut.Times, at.GetTime())
	}
	// Damage is left to its readers.
	if cut.Epoch, err = a.vouchedThrough(ctx, extent, cut.Epoch); err != nil && !errors.Is(err, errDamaged) {
		return Cut{}, err
	}
	if cut.Epoch == 0 {
		return Cut{}, fmt.Errorf("archive %s %w yet", a.location, ErrEmpty)
	}
	next, _, err := a.SealOf(ctx, &historypb.Origin{Extent: extent}, model.ControlLane, uint64(cut.Epoch+1))
	if err != nil && !IsLoss(err) {
		return Cut{}, err
	}
	last, _ := rules.For(topology.GetSemantics()) // Unknown rules are refused when they are run.
	control := ends[model.ControlLane]
	overhang := time.Duration(control.GetTime() - int64(next.Time))
	cut.Overhangs = err == nil && needsNoHashes(rules.Of(next), last) && (overhang > leastOverhang || overhang > leastStall && a.hasStalled(ctx, extent, control, leastStall))
	return cut, nil
}

// hasStalled reports whether the control lane's hashes have stopped for some time. Time alone also leaps at a restart.
func (a *Archive) hasStalled(ctx context.Context, extent []uint64, control *historypb.Position, least time.Duration) bool {
	return control.GetEpoch() > control.GetChainedEpoch()+index.StalledEpochs && time.Duration(control.Time-a.hashedEnd(ctx, extent, control).Time) > least
}

// hasAgain reports whether a lineage has archived all that it began with. After a recovery or a restore each lane inherits only the segments that
// its log lacks, and takes a while to archive the rest. One that stalls meanwhile has that in its tail, which begins where its log does.
func (a *Archive) hasAgain(ctx context.Context, cut Cut, extent []uint64, epoch uint64, kept []uint64) (bool, error) {
	if len(kept) > len(cut.Ends) || cut.Epoch < model.Epoch(epoch) && !slices.Contains(cut.wholes, uint64(cut.Epoch)) {
		return false, nil
	}
	for lane, whole := range cut.wholes {
		var entry uint64
		if lane < len(kept) {
			entry = kept[lane]
		}
		if whole >= epoch && cut.Ends[lane] >= entry {
			continue
		} else if !cut.Overhangs || lane >= len(extent) {
			return false, nil
		} else if tail, err := a.BestTail(ctx, model.LaneID(lane), extent[lane]); tail == nil || tail.Index < entry {
			return false, err
		}
	}
	return true, nil
}

// AsBegun names a lineage as it was when its origin was written.
func AsBegun(at, origin *historypb.Origin) *historypb.Origin {
	return &historypb.Origin{Lineage: at.Lineage, Epoch: origin.Epoch, Extent: origin.Extent, AsBegun: true, Lost: at.Lost}
}

// hashedEnd returns the time of the last epoch that the control lane has hashed. Every lane has got that far, even one that then stalled.
func (a *Archive) hashedEnd(ctx context.Context, extent []uint64, control *historypb.Position) *historypb.Position {
	seal, _, err := a.SealOf(ctx, &historypb.Origin{Extent: extent}, model.ControlLane, max(control.GetChainedEpoch(), 1))
	if err != nil {
		return control
	}
	return &historypb.Position{Time: int64(seal.Time)}
}

// leastOverhang is more than the hashes of a sound cluster are behind. With a segment's age, it bounds what a restore gives up.
// Beside a stall it is leastStall, which leaves a distant store the time to take the next segment.
const leastOverhang, leastStall = 4 * time.Second, 2 * time.Second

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

// OpenAt opens a lineage as it was when it had the origin's extent and forks. Without an extent, it returns what a restore
// would begin from now. If that names no lineage either, the archive must hold only one history.
func OpenAt(ctx context.Context, location string, at *historypb.Origin) (_ *Archive, _ *historypb.Origin, err error) {
	if len(at.GetExtent()) == 0 {
		if at, err = latestIn(ctx, location, at); err != nil {
			return nil, nil, err
		}
	}
	a, err := OpenLineage(location, cmp.Or(at.Lineage, Root))
	if err != nil {
		return nil, nil, err
	}
	a.Pin(at)
	return a, at, nil
}

func latestIn(ctx context.Context, location string, of *historypb.Origin) (*historypb.Origin, error) {
	a, err := openChosen(ctx, location, of.GetLineage())
	if err != nil {
		return nil, err
	}
	defer a.Close()
	a.lost = of.GetLost()
	return a.latest(ctx)
}

func openChosen(ctx context.Context, location, lineage string) (*Archive, error) {
	a, err := Open(location)
	if err != nil {
		return nil, err
	}
	if a.lineage, err = a.choose(ctx, lineage); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// latest says what a restore would begin from now.
func (a *Archive) latest(ctx context.Context) (*historypb.Origin, error) {
	err := a.connect(ctx)
	var returned *historypb.Origin
	if err == nil && a.Lineage() == Root {
		returned, err = a.lastReturn(ctx)
	}
	if err != nil {
		return nil, err
	}
	origin, _ := a.descent()
	latest := &historypb.Origin{Lineage: a.Lineage(), Lost: a.lost}
	var cut Cut
	if latest.Extent, err = a.Extent(ctx); err == nil {
		cut, err = a.CutAt(ctx, latest.Extent)
		latest.Epoch = uint64(cut.Epoch)
	}
	if epoch := max(returned.GetEpoch(), origin.GetEpoch()); epoch > 0 && (err == nil || errors.Is(err, ErrEmpty)) {
		if again, err := a.hasAgain(ctx, cut, latest.Extent, epoch, origin.GetKept()); err != nil {
			return nil, err
		} else if !again {
			began := AsBegun(latest, cmp.Or(returned, origin))
			began.Forks, began.AsBegun = returned.GetForks(), returned == nil
			return began, nil
		}
	}
	for lane := range latest.Extent {
		forks, err := a.forksOf(ctx, model.LaneID(lane))
		if err != nil {
			return nil, err
		}
		latest.Forks = append(latest.Forks, uint32(len(forks)))
	}
	return latest, err
}
