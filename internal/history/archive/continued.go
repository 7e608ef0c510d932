package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// An ancestor whose history goes beyond its heir's was given up, and stays whole. Once a sweep has begun on any other, its
// end can no longer be compared. So each record names the ancestors that were found to be continued.

// view is a lineage as a restore would read it.
type view struct {
	*Archive
	at *historypb.Origin
}

// continues reports whether a lineage has all that a restore of an ancestor would give. Beside a stall, that goes far beyond the verified epoch.
func (heir view) continues(ctx context.Context, ancestor view, end Lineage) (bool, error) {
	if hash, err := heir.HashOf(ctx, heir.at, end.Epoch); err != nil || hash != end.Hash {
		return false, err
	}
	// One that is read as it began has only its parent's history, which is judged by itself.
	cut, err := ancestor.CutAt(ctx, ancestor.at.Extent)
	if err != nil || !cut.Overhangs || ancestor.at.AsBegun {
		return err == nil, err
	}
	for lane, count := range ancestor.at.Extent {
		if count == 0 {
			continue
		}
		last, err := ancestor.Summary(ctx, model.LaneID(lane), count-1)
		if err != nil {
			return false, err
		}
		if began, err := heir.beganWith(ctx, ancestor, last); err != nil {
			return false, err
		} else if began {
			continue
		} else if has, err := heir.hasEnd(ctx, ancestor, last); err != nil || !has {
			return false, err
		}
	}
	return true, nil
}

// UsualLoss is more than a restore gives up of a lane because the others' segments end elsewhere.
const UsualLoss = 10 * time.Second

// beganWith reports whether a lineage's origin says that it kept the last segment of its parent's lane, or as much of it as a restore can.
func (heir view) beganWith(ctx context.Context, parent view, last *historypb.Summary) (bool, error) {
	origin, _ := heir.descent()
	if origin.GetLineage() != parent.Lineage() || !slices.Equal(origin.Extent, parent.at.Extent) || int(last.Lane) >= len(origin.Kept) {
		return false, nil
	}
	kept := origin.Kept[last.Lane]
	if fromLogs := len(origin.Cuts) > 0; fromLogs || kept >= last.End.Index {
		return kept >= last.End.Index, nil
	}
	cut, err := parent.find(ctx, model.LaneID(last.Lane), last.Number+1, (*historypb.Position).GetIndex, kept)
	return time.Duration(last.End.Time-cut.GetEnd().GetTime()) <= UsualLoss, err
}

// hasEnd reports whether a lineage has archived the last seal and the last entry of an ancestor's segment.
func (heir view) hasEnd(ctx context.Context, ancestor view, last *historypb.Summary) (bool, error) {
	lane := model.LaneID(last.Lane)
	if seal, _, err := heir.SealOf(ctx, heir.at, lane, last.End.Epoch); err != nil || int64(seal.Time) != last.End.Time {
		return false, err
	}
	own, err := heir.find(ctx, lane, heir.at.Extent[lane], (*historypb.Position).GetIndex, last.End.Index)
	if err != nil || own.End.Index < last.End.Index {
		return false, err
	}
	entries, err := ancestor.ReadEntries(ctx, lane, last.Number, last.End.Index, last.End.Index+1)
	if err == nil {
		err = heir.checkEntry(ctx, own, last.End.Index, entries[0])
	}
	if errors.Is(err, errOtherEntries) {
		return false, nil
	}
	return err == nil, err
}

// Continued returns the nearest ancestors in the archive, up to the first that has a history of its own, or may have.
func (a *Archive) Continued(ctx context.Context) ([]string, error) {
	if _, parent := a.descent(); parent == nil || parent.location != a.location {
		return nil, nil
	}
	// A read that fails makes an ancestor pass for a history of its own, and no later record could tell otherwise. So that takes two looks.
	continued, stopped, err := a.lookForContinued(ctx)
	if stopped && err == nil {
		var again []string
		if again, _, err = a.lookForContinued(ctx); len(again) > len(continued) {
			continued = again
		}
	}
	return continued, err
}

func (a *Archive) lookForContinued(ctx context.Context) (continued []string, stopped bool, _ error) {
	all, err := a.Lineages(ctx)
	find := func(id string) int { return slices.IndexFunc(all, func(l Lineage) bool { return l.ID == id }) }
	for at := find(a.Lineage()); at >= 0 && len(continued) < len(all); continued = append(continued, all[at].ID) {
		if at = find(all[at].Parent); at < 0 || all[at].Leaf {
			return continued, at >= 0, err
		}
	}
	return continued, false, err
}

// markSwept tells the lineages that an heir's horizon has emptied from those that are damaged. One may still be read as far as
// it inherits, so passed has each heir's ancestors whose ends it can no longer compare.
func (a *Archive) markSwept(ctx context.Context, all []Lineage, passed map[string][]string) error {
	for _, heir := range all {
		if heir.Parent == "" || len(passed[heir.ID]) == 0 && !slices.ContainsFunc(all, func(l Lineage) bool { return l.Problem != nil }) {
			continue
		}
		kept, err := OpenLineage(a.location, heir.ID)
		if err != nil {
			return err
		}
		h, _ := kept.ownHorizon(ctx) // If it cannot be read, the heir has a problem too.
		if err := kept.Close(); err != nil {
			return err
		}
		continued := h.GetContinued()
		if h.GetFormat() == 1 && heir.Origin.Epoch != 0 { // Such a record names none, but its recovery has compared the two.
			continued = []string{heir.Parent}
		}
		for i, l := range all {
			if slices.Contains(continued, l.ID) && (IsLoss(l.Problem) || errors.Is(l.Problem, ErrEmpty)) {
				all[i].Leaf, all[i].Problem = false, fmt.Errorf("it goes on as %s, %w", heir.ID, errHeirsHorizon)
			} else if slices.Contains(h.GetContinued(), l.ID) && slices.Contains(passed[heir.ID], l.ID) {
				all[i].Leaf = false
			}
		}
	}
	return nil
}

var errHeirsHorizon = errors.New("whose horizon has passed its beginning")

// SweptByHeir returns an error that names the lineage to restore in place of another, or nil if it knows of none.
func SweptByHeir(ctx context.Context, location, lineage string) error {
	a, err := Open(location)
	if err != nil {
		return err
	}
	defer a.Close()
	all, _ := a.Lineages(ctx) // The caller has an error to report.
	for _, l := range all {
		if l.ID == lineage && errors.Is(l.Problem, errHeirsHorizon) {
			return fmt.Errorf("lineage %s cannot be restored by itself: %w; restore that one, which has all that is kept of both", lineage, l.Problem)
		}
	}
	return nil
}
