package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A recovery must work while the archive is down. So its lineage inherits just what its logs have let go, which the parent is sure to have,
// and archives the rest again. The origin names those entries, and the first node to reach the archive finds their segments.

var errBehindHorizon = errors.New("the recovered logs begin before the archive's horizon")

// CutOf returns the last entry that a log has let go.
func CutOf(lane model.LaneID, snapshot wal.Snapshot) (*historypb.Position, error) {
	if snapshot.Index == 0 {
		return new(historypb.Position), nil
	}
	books, err := ledger.Load(lane, snapshot.Data)
	if err != nil {
		return nil, err
	}
	return &historypb.Position{Index: books.Index, Time: int64(books.Seal.Time)}, nil
}

// Descend returns the origin of a lineage that inherits each lane through a cut. The parent's own origin may be nil.
func Descend(parent *journalpb.ClusterName, parentOrigin *historypb.Origin, cuts []*historypb.Position) *historypb.Origin {
	origin := &historypb.Origin{Lineage: LineageOf(parent), Cuts: cuts, FirstTokens: parentOrigin.GetFirstTokens(), Ended: parentOrigin.GetEnded()}
	if o := parentOrigin; o != nil && !o.Founded {
		origin.Before = &historypb.Origin{Archive: o.Archive, Lineage: cmp.Or(o.Lineage, Root), AsBegun: o.AsBegun, Before: o.Before}
	}
	return origin
}

// locate turns the cuts of an origin into segments. They lie with the nearest ancestor that has reached its archive, since one that never did has let nothing more go.
func (a *Archive) locate(ctx context.Context, origin *historypb.Origin) (*historypb.Origin, error) {
	if origin.Founded || len(origin.Segments) > 0 {
		return proto.CloneOf(origin), nil
	}
	located := &historypb.Origin{Archive: a.location, Cuts: origin.Cuts, FirstTokens: origin.FirstTokens, Ended: origin.Ended}
	for ancestor := origin; ancestor != nil; ancestor = ancestor.Before {
		located.Archive, located.Lineage = cmp.Or(ancestor.Archive, located.Archive), cmp.Or(ancestor.Lineage, Root)
		located.AsBegun, located.Before = ancestor.AsBegun, ancestor.Before
		if located.Archive == a.location { // The recovery may have been made without it.
			if err := TakeHeirsHorizon(ctx, a.location, located.Lineage); err != nil && !errors.Is(err, ErrSwept) {
				return nil, err
			}
		}
		if found, err := locateIn(ctx, located); found || err != nil {
			// What the parent had when the recovery was planned is read with the same forks.
			if located.Lineage == origin.Lineage && slices.Equal(located.Forks, origin.Forks) {
				located.Epoch, located.Extent, located.Kept = origin.Epoch, origin.Extent, origin.Kept
			}
			return located, err
		}
	}
	if slices.ContainsFunc(origin.Cuts, func(cut *historypb.Position) bool { return cut.GetIndex() > 0 }) {
		return nil, fmt.Errorf("archive %s lacks the lineage %s, which has the entries that the logs have let go; mount the cluster's own archive, or copy it there", a.location, origin.Lineage)
	}
	return &historypb.Origin{Founded: true, Cuts: origin.Cuts, FirstTokens: origin.FirstTokens, Ended: origin.Ended}, nil
}

// locateIn sets the segments and the forks of an origin, if the lineage that it names has begun.
func locateIn(ctx context.Context, origin *historypb.Origin) (found bool, _ error) {
	parent, err := OpenLineage(origin.Archive, origin.Lineage)
	if err != nil {
		return false, err
	}
	defer parent.Close()
	if ids, err := parent.lineageIDs(ctx); !slices.Contains(ids, origin.Lineage) {
		return false, err
	}
	err = parent.findCuts(ctx, origin)
	// The folders of earlier releases do not say that an ancestor was read as it began.
	if errors.Is(err, errForeign) && !origin.AsBegun {
		if origin.AsBegun = true; parent.findCuts(ctx, origin) == nil {
			return true, nil
		}
	}
	return err == nil, err
}

func (a *Archive) findCuts(ctx context.Context, origin *historypb.Origin) error {
	origin.Segments, origin.Forks = nil, nil
	for lane, cut := range origin.Cuts {
		segments, forks, err := a.leadingTo(ctx, model.LaneID(lane), cut, origin.AsBegun)
		if err != nil {
			return err
		}
		origin.Segments, origin.Forks = append(origin.Segments, segments), append(origin.Forks, forks)
	}
	return nil
}

// leadingTo returns how many segments lead to a cut, and how many of the lane's forks are to be followed to find them.
func (a *Archive) leadingTo(ctx context.Context, lane model.LaneID, cut *historypb.Position, asBegun bool) (segments uint64, forks uint32, _ error) {
	all, err := a.forksOf(ctx, lane)
	if err != nil || cut.GetIndex() == 0 {
		return 0, uint32(len(all)), err
	}
	for forks := len(all); forks >= 0; forks-- {
		then, err := a.openParent(&historypb.Origin{Lineage: a.Lineage(), AsBegun: asBegun, Forks: append(make([]uint32, lane), uint32(forks))})
		if err != nil {
			return 0, 0, err
		}
		segments, err := then.endingAt(ctx, lane, cut)
		if then.Close(); segments > 0 || err != nil {
			return segments, uint32(forks), err
		}
	}
	return 0, 0, fmt.Errorf("archive %s %w: its lineage %s has no segment of lane %d from which the logs go on, after entry %d", a.location, errForeign, a.Lineage(), lane, cut.Index)
}

// endingAt returns how many segments lead to a cut, or 0 if none ends there. It looks back from the lane's end,
// so that it needs no older segment, which may be lost or in an archive that is down.
func (a *Archive) endingAt(ctx context.Context, lane model.LaneID, cut *historypb.Position) (uint64, error) {
	listed, err := a.listEnd(ctx, lane)
	if err != nil {
		return 0, err
	}
	holes, err := a.ownHoles(ctx, lane)
	if err != nil {
		return 0, err
	}
	if a.pin.GetAsBegun() {
		listed.count = listed.inherited
	}
	isCut := func(at *historypb.Position) bool { return at.Index == cut.Index && at.Time == cut.Time }
	for count := listed.count; count > holes.Skip(0); count-- {
		switch segment, err := a.Summary(ctx, lane, count-1); {
		case errors.Is(err, ErrMissing), errors.Is(err, errDamaged):
		case err != nil:
			return 0, err
		case isCut(segment.End):
			return count, nil
		case isCut(segment.Start):
			return count - 1, nil
		case segment.Start.Index < cut.Index:
			return 0, nil
		}
	}
	if holes, err = a.Holes(ctx, lane); err == nil && holes.At(0).GetExpired() {
		return 0, fmt.Errorf("%w, so no more can be archived; `reprise restore` goes on from the archive: %w", errBehindHorizon, index.Gone(holes[0]))
	}
	return 0, nil
}

// CheckCuts fails unless the archive still has each lane from its cut on. It needs no record of the horizon, and passes an archive that is not there.
func (a *Archive) CheckCuts(ctx context.Context, cuts []*historypb.Position) error {
	for i, cut := range cuts {
		lane := model.LaneID(i)
		listed, err := a.listEnd(ctx, lane)
		for count := listed.count; err == nil && cut.GetIndex() > 0; count-- {
			if count == 0 {
				return errBehindHorizon
			}
			segment, unread := a.Summary(ctx, lane, count-1)
			if err = unread; err == nil && segment.Start.Index <= cut.Index {
				break
			}
		}
		if err != nil && !isGone(err) {
			return err
		}
	}
	return nil
}
