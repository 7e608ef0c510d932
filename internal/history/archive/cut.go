package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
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
	// Ends holds each lane's last archived entry, and Times the time of its epoch.
	Ends  []uint64
	Times []int64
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
			cut.Epoch = model.Epoch(at.GetChainedEpoch())
		}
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
	cut.Overhangs = err == nil && rules.Of(next).ArchivesUnverified() && time.Duration(ends[model.ControlLane].GetTime()-int64(next.Time)) > leastOverhang
	return cut, nil
}

// lacks reports whether some lane ends before the entry that is given for it.
func (c Cut) lacks(entries []uint64) bool {
	for lane, entry := range entries {
		if lane >= len(c.Ends) || c.Ends[lane] < entry {
			return true
		}
	}
	return false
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
const leastOverhang = 4 * time.Second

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
	// After a recovery or a restore each lane inherits only the segments that its log lacks, and takes a while to archive the rest again.
	behind := max(returned.GetEpoch(), origin.GetEpoch()) > latest.Epoch || cut.lacks(origin.GetKept())
	if behind && (err == nil || errors.Is(err, ErrEmpty)) {
		began := cmp.Or(returned, origin)
		return &historypb.Origin{Lineage: a.Lineage(), Epoch: began.Epoch, Extent: began.Extent, Forks: returned.GetForks(), AsBegun: returned == nil, Lost: a.lost}, nil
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
