package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// A lineage deletes from the ancestors that it continues, and keeps the record and its extracts to itself.
// So before a second heir goes on from such an ancestor, the ancestor is given both.

// sweptFolder has a copy of each record under which a lineage has gone on to delete from its ancestors. The record alone cannot tell, since
// an heir with a cousin spares those that it names. Nor can what they lack, since they may be damaged.
const sweptFolder = "swept/"

func reachesAncestors(line []*Archive) bool { return len(line) > 1 && !line[1].isCopy }

// noteSweep comes before a record deletes anything from a line of lineages.
func (a *Archive) noteSweep(ctx context.Context, h *historypb.Horizon, line []*Archive) error {
	if !reachesAncestors(line) {
		return nil
	}
	return a.ensureRecord(ctx, sweptFolder, h)
}

// lastSweep returns the latest record under which the lineage has deleted from its ancestors, or nil.
func (a *Archive) lastSweep(ctx context.Context) (*historypb.Horizon, error) {
	if h, err := a.recordIn(ctx, sweptFolder); h != nil || err != nil {
		return h, err
	}
	// Format 1 left no note, and reached every ancestor of a lineage without cousins.
	h, err := a.ownHorizon(ctx)
	if h.GetFormat() != 1 {
		return nil, err
	}
	others, err := a.lineageIDs(ctx)
	for holder := a; err == nil && holder != nil && holder.location == a.location; _, holder = holder.descent() {
		err, others = holder.connect(ctx), slices.DeleteFunc(others, func(id string) bool { return id == holder.Lineage() })
	}
	if err != nil {
		return nil, err
	}
	for _, other := range others {
		origin, err := a.originOf(ctx, other)
		if origin.GetLineage() != a.Lineage() && !slices.Contains(origin.GetEnded(), a.Lineage()) {
			return nil, err
		}
	}
	return h, nil
}

// ErrSwept marks a lineage whose whole history lies before the horizon of an heir.
var ErrSwept = errors.New("a later lineage has moved the horizon past its end")

// TakeHeirsHorizon makes a lineage whole again by itself, if an heir has deleted from it. It may be repeated, by several nodes at once.
func TakeHeirsHorizon(ctx context.Context, location, lineage string) error {
	a, err := OpenLineage(location, lineage)
	if err != nil {
		return err
	}
	defer a.Close()
	ctx = store.Freeing(store.Steady(ctx))
	ids, err := a.lineageIDs(ctx)
	if !slices.Contains(ids, lineage) {
		return err
	}
	var latest *historypb.Horizon
	for _, id := range ids {
		if h, err := a.recordOver(ctx, id); err != nil && !IsLoss(err) && !errors.Is(err, ErrUnclaimed) {
			return err
		} else if h.GetNumber() > latest.GetNumber() || a.Wrote(h) && h.Number == latest.GetNumber() {
			latest = h
		}
	}
	if latest != nil && !a.Wrote(latest) {
		if err := a.takeRecord(ctx, latest); err != nil {
			return err
		}
	}
	_ = a.mendFirsts(ctx, latest) // The twins serve meanwhile, and an archive without room must not stop a recovery.
	return nil
}

// recordOver returns the latest record of some lineage, if that is this one or has deleted from it.
func (a *Archive) recordOver(ctx context.Context, lineage string) (*historypb.Horizon, error) {
	heir, err := OpenLineage(a.location, lineage)
	if err != nil {
		return nil, err
	}
	defer heir.Close()
	if lineage == a.Lineage() {
		return heir.ownHorizon(ctx)
	}
	h, err := heir.lastSweep(ctx)
	for holder := heir; err == nil && h != nil && holder != nil && holder.location == a.location; _, holder = holder.descent() {
		if holder.Lineage() == a.Lineage() && (h.Format == 1 || slices.Contains(h.Continued, a.Lineage())) {
			if err := a.missExpired(ctx, h); !IsLoss(err) {
				return nil, err
			}
			return h, nil
		}
		err = holder.connect(ctx)
	}
	return nil, err
}

// missExpired returns a loss if the lineage lacks something that an heir's record lets go. A sweep may have failed before it deleted anything.
func (a *Archive) missExpired(ctx context.Context, h *historypb.Horizon) error {
	spared := false
	for i, first := range h.Segments {
		lane := model.LaneID(i)
		listed, err := a.listEnd(ctx, lane)
		if err != nil {
			return err
		}
		holes, err := a.Holes(ctx, lane)
		if err != nil {
			return err
		}
		// A lane with no segment of its own may have been emptied.
		expired := min(first, max(listed.count, holes.Skip(listed.inherited)+1))
		if lost, err := a.lostSegments(ctx, lane, expired, nil); len(lost) > 0 {
			return ErrMissing
		} else if err != nil {
			return err
		}
		spared = spared || holes.Skip(listed.inherited) < expired
	}
	if spared { // A sweep begins with the segments.
		return nil
	}
	// A record that lets no segment go may still end holds.
	own, err := a.Horizon(ctx)
	if err != nil {
		return err
	}
	lacks, err := a.jobsLack(ctx, nil)
	return cmp.Or(err, lacks.Err(), a.checkRecord(ctx, own))
}

func (a *Archive) takeRecord(ctx context.Context, h *historypb.Horizon) error {
	for lane, first := range h.Segments {
		if first > 0 {
			a.lost = append(a.lost, &historypb.Hole{Lane: uint32(lane), To: first, Expired: true})
		}
	}
	if err := a.checkReaches(ctx, h); err != nil {
		return err
	}
	heir, err := OpenLineage(a.location, h.Lineage)
	if err != nil {
		return err
	}
	defer heir.Close()
	for _, extract := range h.Extracts {
		if err := a.takeExtract(ctx, heir, extract.Name); err != nil && !isUnsound(err) { // The inventory names what is lost.
			return err
		}
	}
	// Its copy of the catalog is of the heir's history.
	h.Format, h.Lineage, h.Catalog, h.Continued, h.ChangedEpoch = horizonFormat, a.Lineage(), nil, nil, 0
	return a.ensureRecord(ctx, horizonFolder, h)
}

// checkReaches returns ErrSwept unless the lineage has had a record's checkpoint. If it cannot be read, the ends of its lanes tell.
func (a *Archive) checkReaches(ctx context.Context, h *historypb.Horizon) error {
	at, err := a.latest(ctx)
	if err == nil && at.Epoch >= h.Epoch {
		var hash model.Hash
		if hash, err = a.HashOf(ctx, at, model.Epoch(h.Epoch)); err == nil && bytes.Equal(hash[:], h.Hash) {
			return nil
		} else if err == nil {
			return ErrSwept
		}
	}
	if err != nil && !IsLoss(err) && !errors.Is(err, ErrEmpty) {
		return err
	}
	for i, first := range h.Segments {
		lane := model.LaneID(i)
		// The checkpoint resumes in the segment after the first.
		if listed, err := a.listEnd(ctx, lane); err != nil {
			return err
		} else if max(listed.count, a.notedEnd(ctx, lane)+1) <= first+1 {
			return ErrSwept
		}
	}
	return nil
}

func (a *Archive) takeExtract(ctx context.Context, heir *Archive, name string) error {
	own := a.key(extractFolder + name)
	return heir.eitherExtract(name, func(from *Archive, key string) error {
		t := a.twinsBySum(extractSum(name), own, own+twinSuffix, key)
		if err := from.connect(ctx); err != nil {
			return err
		} else if err := t.check(ctx, key); err != nil {
			return err
		}
		return a.mend(ctx, t, 0)
	})
}

// LacksCatalog reports whether the lineage has taken a record that is later than its last copy of the catalog, so that only its nodes have one.
func (a *Archive) LacksCatalog(ctx context.Context) (bool, error) {
	h, err := a.ownHorizon(ctx)
	if h.GetFormat() != horizonFormat || h.Catalog != nil {
		return false, err
	}
	last, err := a.Copies(model.ControlLane).Latest(ctx, math.MaxUint64)
	return len(last.GetMark()) == 0 || last.Mark[0] < h.Epoch, err
}
