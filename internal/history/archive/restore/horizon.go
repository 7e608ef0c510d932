package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

var errBehindHorizon = errors.New("the folders go on from history that has been deleted from the archive; use later folders, or go on from the archive's end without --rewind")

var errSwept = errors.New("the folders go on from history that a later lineage has deleted from the archive; use later folders, or empty ones to go on from the archive's end")

var errNoCatalog = errors.New("the archive holds more of this lineage than the folders, and only a later lineage has its catalog of expired jobs; name that one with --lineage, or add --rewind")

// takeHeirsHorizon gives a lineage the horizon of its heirs.
func (r *Recovery) takeHeirsHorizon(ctx context.Context, lineage string) error {
	if r.Archive == "" {
		return nil
	}
	return archive.TakeHeirsHorizon(ctx, r.Archive, inArchive(lineage))
}

// clearHorizon sees to it that no lane's cut lies among expired segments, since the new lineage could never be archived.
// Logs that continue the archive inherit more of it instead, and others are refused.
func (r *Recovery) clearHorizon(ctx context.Context, lineage string, b backup, cuts []*historypb.Position, ends []*historypb.ReachResponse, continues bool) error {
	inherits := slices.ContainsFunc(cuts, func(cut *historypb.Position) bool { return cut.GetIndex() > 0 })
	if r.Archive == "" || !continues && !inherits {
		return nil
	} else if errors.Is(b.untaken, archive.ErrSwept) {
		return refusal{errSwept}
	}
	kept, err := archive.OpenLineage(r.Archive, inArchive(lineage))
	if err != nil {
		return err
	}
	defer kept.Close()
	// A rewind asks nothing else of the archive, which may be damaged. So it can do without the record, if the segments are there.
	record, unread := kept.Horizon(ctx)
	if unread = cmp.Or(unread, b.untaken); unread != nil {
		if err := kept.CheckCuts(ctx, cuts); err != nil {
			return uncompared(fmt.Errorf("its horizon may have passed them: %w", unread))
		}
	}
	if shares, known := kept.Shares(record); known && !shares {
		return nil
	} else if ends[model.ControlLane].Epoch < record.Epoch && shares {
		return refusal{errBehindHorizon}
	}
	for lane := range cuts {
		holes, err := kept.Holes(ctx, model.LaneID(lane))
		if err != nil {
			return err
		} else if !holes.At(0).GetExpired() {
			continue
		}
		switch first, err := kept.Summary(ctx, model.LaneID(lane), holes.Skip(0)); {
		case err != nil:
			return err
		case cuts[lane].GetIndex() >= first.Start.Index:
		case continues && first.End.Index < ends[lane].Last.GetIndex():
			cuts[lane] = &historypb.Position{Index: first.End.Index, Time: first.End.Time}
		default:
			return refusal{errBehindHorizon}
		}
	}
	return nil
}
