package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// Holes implements index.Archive. They are read afresh.
func (a *Archive) Holes(ctx context.Context, lane model.LaneID) (index.Holes, error) {
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	holes, err := a.ownHoles(ctx, lane)
	// Once all that a lineage has inherited is gone, its parent need not be there.
	if _, parent := a.descent(); err == nil && holes.Skip(0) < a.inherited(lane) {
		var earlier index.Holes
		earlier, err = parent.Holes(ctx, lane)
		holes = index.Merged(append(holes, earlier.Before(a.inherited(lane))...)...)
	}
	return holes, err
}

// ownHoles returns those that no ancestor need know of.
func (a *Archive) ownHoles(ctx context.Context, lane model.LaneID) (index.Holes, error) {
	holes := slices.DeleteFunc(slices.Clone(a.lost), func(h *historypb.Hole) bool { return h.Lane != uint32(lane) })
	h, err := a.ownHorizon(ctx)
	if int(lane) < len(h.GetSegments()) {
		holes = append(holes, &historypb.Hole{Lane: uint32(lane), To: h.Segments[lane], Expired: true})
	}
	return index.Merged(holes...), err
}

// Remains is what OpenAt would begin from now, if it accepted the loss of every segment that is missing. It lists them all.
// A loss near the end may leave no cut, so only a restore can tell whether the extent will do.
func Remains(ctx context.Context, location, lineage string) (*historypb.Origin, error) {
	a, err := openChosen(ctx, location, lineage)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	at, err := a.remains(ctx)
	for holder := a; err != nil && holder != nil; _, holder = holder.descent() {
		if endsDescent(holder.connect(ctx)) {
			orphan, err := OpenLineage(location, a.lineage)
			if err != nil {
				return nil, err
			}
			defer orphan.Close()
			orphan.lost = []*historypb.Hole{{}}
			return orphan.remains(ctx)
		}
	}
	return at, err
}

// endsDescent reports whether a lineage could not be read because its origin, or its whole archive, is lost.
func endsDescent(err error) bool { return isGone(err) || errors.Is(err, errDamaged) }

func (a *Archive) remains(ctx context.Context) (*historypb.Origin, error) {
	for lane, lanes := model.ControlLane, 1; int(lane) < lanes; lane++ {
		if err := a.acceptLosses(ctx, lane); err != nil {
			return nil, err
		}
		if lane == model.ControlLane {
			_, topology, err := a.controlEnd(ctx)
			if lanes = len(topology.GetLanes()); err != nil && !errors.Is(err, ErrEmpty) {
				return nil, err
			}
		}
	}
	at, err := a.latest(ctx)
	// A lineage that has archived less than it began with is read from more of its parent's segments than it inherits.
	if at.GetAsBegun() {
		a.Pin(at)
		for lane := range at.Extent {
			if err := a.acceptLosses(ctx, model.LaneID(lane)); err != nil {
				return nil, err
			}
		}
		at.Lost = a.lost
	}
	if len(a.lost) > 0 && len(at.GetExtent()) > 0 && IsLoss(err) {
		return at, nil
	}
	return at, err
}

// IsOrigin reports whether an accepted loss is that of an origin, the oldest object of the lineage or of an ancestor. An empty hole stands for that.
// That lineage, or the heir of one that is wholly gone, is then read as one without a parent.
func IsOrigin(lost *historypb.Hole) bool { return lost.To == 0 }

// IsLoss reports whether a read failed for what an archive lacks, and would fail again.
func IsLoss(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, errDamaged) || errors.Is(err, packs.ErrLost) || errors.Is(err, history.ErrExpired)
}

func (a *Archive) acceptLosses(ctx context.Context, lane model.LaneID) error {
	listed, err := a.listEnd(ctx, lane)
	if err != nil {
		return err
	}
	lost, err := a.lostSegments(ctx, lane, listed.count, nil)
	if err != nil && !errors.As(err, new(lackError)) {
		return err
	}
	for _, h := range lost {
		// A listing may pass a name just before it is written.
		for ; h.From < h.To; h.From++ {
			if _, err := a.State(ctx, lane, h.From); IsLoss(err) {
				a.lost = append(a.lost, h)
				break
			} else if err != nil {
				return err
			}
		}
	}
	return a.acceptDamage(ctx, lane, listed.count)
}

// acceptDamage counts as lost those of a lane's last segments that are damaged, back to the checkpoints from which a restore may go on.
func (a *Archive) acceptDamage(ctx context.Context, lane model.LaneID, count uint64) error {
	const soundCheckpoints = 3
	holes, err := a.Holes(ctx, lane)
	// The first segment after the horizon has a twin.
	for passed := 0; err == nil && count > 0 && passed < soundCheckpoints && !holes.At(max(count, 2)-2).GetExpired(); count-- {
		if holes.At(count-1) != nil {
			continue
		}
		var segment *historypb.Summary
		if segment, err = a.soundSummary(ctx, segmentID{lane, count - 1}); isUnsound(err) {
			a.lost, passed, err = append(a.lost, &historypb.Hole{Lane: uint32(lane), From: count - 1, To: count}), 0, nil
		} else if segment.GetEnd().GetCheckpointEpoch() > segment.GetStart().GetCheckpointEpoch() {
			passed++
		}
	}
	return err
}

func (a *Archive) soundSummary(ctx context.Context, id segmentID) (*historypb.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	receipt, holder, err := a.receipt(ctx, id)
	if err != nil {
		return nil, err
	} else if err := holder.verify(ctx, receipt); err != nil {
		return nil, err
	}
	return a.Summary(ctx, id.lane, id.number)
}

// AcceptedLoss returns the end of the latest restore that has gone on without some of the control lane, though that may have expired since, or 0.
// No loss of a later epoch has been accepted.
func (a *Archive) AcceptedLoss() model.Epoch {
	if slices.ContainsFunc(a.lost, func(h *historypb.Hole) bool { return h.Lane == uint32(model.ControlLane) }) {
		return model.Epoch(cmp.Or(a.pin.GetEpoch(), math.MaxUint64))
	} else if _, parent := a.descent(); parent != nil {
		return parent.AcceptedLoss()
	}
	return 0
}
