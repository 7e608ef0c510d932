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
	h, err := heir.ownHorizon(ctx)
	if lineage == a.Lineage() {
		return h, err
	}
	// Format 1 names no ancestors, and may have swept them all.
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

// missExpired returns a loss if the lineage lacks something that an heir's record lets go.
// The record itself cannot tell, since an heir with a cousin deletes nothing from the ancestors that it names.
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
	var hash model.Hash
	at, err := a.latest(ctx)
	if err == nil && at.Epoch >= h.Epoch {
		hash, err = a.HashOf(ctx, at, model.Epoch(h.Epoch))
	}
	if err != nil && !IsLoss(err) && !errors.Is(err, ErrEmpty) {
		return err
	} else if !bytes.Equal(hash[:], h.Hash) {
		return ErrSwept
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
	h.Lineage, h.Catalog, h.Continued, h.ChangedEpoch = a.Lineage(), nil, nil, 0
	for _, suffix := range []string{"", twinSuffix} {
		if err := a.ensureMessage(ctx, a.horizonKey(h.Number)+suffix, h, new(historypb.Horizon)); err != nil {
			return err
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
