package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// ErrHasHistory marks an archive over which no cluster may be founded.
var ErrHasHistory = errors.New("already belongs to a cluster")

// CanFound returns an error unless the archive is empty, or has been given to this very founding. It writes nothing.
func (a *Archive) CanFound(ctx context.Context, name *journalpb.ClusterName) error {
	if err := CheckLocation(a.location); err != nil {
		return err
	}
	ids, err := a.lineageIDs(ctx)
	if errors.Is(err, store.ErrAbsent) && a.IsFolder() {
		return nil
	} else if err != nil {
		return err
	}
	owner, err := a.owner(ctx)
	if err == nil && (owner != nil && !proto.Equal(owner.Name, name) || slices.ContainsFunc(ids, func(id string) bool { return id != name.GetLineage() })) {
		err = fmt.Errorf("archive %s %w; to go on from its history, use `reprise restore`, and for a new cluster, set another `archive`", a.location, ErrHasHistory)
	}
	return err
}

// Found gives the archive to a new cluster. It may be repeated.
func (a *Archive) Found(ctx context.Context, name *journalpb.ClusterName) error {
	if err := a.CanFound(ctx, name); err != nil {
		return err
	}
	if err := a.CheckConditions(ctx); err != nil {
		return err
	} else if _, err := a.name(ctx, name); err != nil {
		return err
	}
	// Of two foundings at once, only one has named it.
	if err := a.CanFound(ctx, name); err != nil {
		return err
	}
	return a.Begin(ctx, name, &historypb.Origin{Founded: true})
}

// Begin records where the earlier history of a lineage is, and gives an empty archive the cluster's name. It may be repeated with the same origin.
func (a *Archive) Begin(ctx context.Context, name *journalpb.ClusterName, origin *historypb.Origin) error {
	if err := a.store.Make(ctx); err != nil {
		return err
	}
	owner, err := a.owner(ctx)
	if err != nil && !errors.Is(err, errDamaged) {
		return err
	} else if isAnothers(owner, name) {
		return a.anothers()
	}
	others, err := a.lineageIDs(ctx)
	if err != nil {
		return err
	}
	located, err := a.locate(ctx, origin)
	if err != nil {
		return err
	}
	if located.Archive == a.location {
		located.Archive = ""
	}
	// A restore may keep the cluster's id, and clusters of earlier releases have none. So only a parent shows that a lineage belongs here.
	lineage := LineageOf(name)
	if len(others) > 0 && !slices.Contains(others, lineage) && (located.Archive != "" || !slices.Contains(others, located.Lineage)) {
		return fmt.Errorf("archive %s %w, and no ancestor of the lineage %s; check its location, and that no restore has left this node's folder behind", a.location, errForeign, lineage)
	}
	if had, err := a.originOf(ctx, Root); lineage == Root && len(others) > 0 && had == nil {
		return errors.Join(a.anothers(), err)
	}
	// The origin comes first, since whoever finds an archive in use looks for it only once.
	stored := new(historypb.Origin)
	if err := a.ensureMessage(ctx, prefixOf(lineage)+originKey, located, stored); err != nil {
		return err
	} else if !proto.Equal(stored, located) {
		return fmt.Errorf("archive %s has the lineage %s with another beginning; restore every node with the same --from and configuration", a.location, lineage)
	}
	if !slices.Contains(others, Root) || lineage == Root {
		_, err = a.name(ctx, name)
	}
	return err
}

// begin gives the cluster's lineage its origin, in an archive that has others.
func (a *Archiver) begin(ctx context.Context) error {
	origin := a.Cluster.Origin()
	if origin == nil {
		return fmt.Errorf("archive %s lacks the beginning of the lineage %s, which only a node that took part in its recovery can supply", a.Archive.location, a.Archive.Lineage())
	}
	return a.Archive.Begin(ctx, a.Cluster.Name(), origin)
}

// move makes an empty place that the operator has newly set the cluster's archive, if the log still has all that belongs there.
// A restored cluster's goes on from the old archive, as the one that the restore began did.
func (a *Archiver) move(ctx context.Context, unclaimed error) error {
	lane, name, origin := a.Index, a.Cluster.Name(), a.Cluster.Origin()
	if err := CheckLocation(a.Archive.location); err != nil {
		return err
	}
	if origin == nil && name.GetLineage() != "" && LineageOf(name) == Root && lane.Journal.First(lane.Lane) > 1 {
		return fmt.Errorf("%w. Only a node that has read the last archive of a restored cluster can begin another, and this one has not", unclaimed)
	}
	var inherited uint64
	origin, err := a.Archive.withoutLostAncestors(ctx, origin)
	if err == nil {
		inherited, err = a.Archive.lastInherited(ctx, origin, lane.Lane)
	}
	if errors.Is(err, errForeign) {
		return fmt.Errorf("%w. It cannot be a new one, as only the last has what the logs let go before a recovery; copy that one there", unclaimed)
	} else if err != nil {
		return fmt.Errorf("%w. A new one must go on from the archive that the cluster was restored from: %w", unclaimed, err)
	}
	first := lane.Journal.First(lane.Lane)
	if max(first, 1) != inherited+1 {
		return fmt.Errorf("%w. It cannot be a new one, as only the last has the entries before %d; copy that one there", unclaimed, first)
	}
	if lane.Lane != model.ControlLane || first <= 1 && lane.Status().Position.GetIndex() == 0 {
		return history.ErrBehind
	}
	if namer, _ := a.namer(); namer != a.Self {
		return fmt.Errorf("%w. Only %s begins a new one, so that node needs the same setting and mount", unclaimed, namer)
	}
	if err := a.Archive.CheckConditions(ctx); err != nil {
		return err
	} else if origin.Founded && LineageOf(name) == Root {
		_, err := a.Archive.name(ctx, name)
		return err
	}
	return a.Archive.Begin(ctx, name, origin)
}

// withoutLostAncestors returns the origin of a lineage whose own archive is gone, with every ancestor that lay there.
func (a *Archive) withoutLostAncestors(ctx context.Context, origin *historypb.Origin) (*historypb.Origin, error) {
	if origin.GetArchive() != "" {
		return origin, nil
	}
	for ancestor := origin.GetBefore(); ancestor != nil; ancestor = ancestor.Before {
		if ancestor.Archive != "" {
			return a.locate(ctx, &historypb.Origin{Archive: ancestor.Archive, Lineage: ancestor.Lineage, AsBegun: ancestor.AsBegun, Cuts: origin.Cuts, FirstTokens: origin.FirstTokens, Ended: origin.Ended})
		}
	}
	return &historypb.Origin{Founded: true, FirstTokens: origin.GetFirstTokens(), Ended: origin.GetEnded()}, nil
}

// lastInherited returns the last entry of a lane that lies with the parent that an origin names, or 0.
func (a *Archive) lastInherited(ctx context.Context, origin *historypb.Origin, lane model.LaneID) (uint64, error) {
	if int(lane) >= len(origin.GetSegments()) || origin.Segments[lane] == 0 {
		return 0, nil
	}
	parent, err := a.openParent(origin)
	if err != nil {
		return 0, err
	}
	defer parent.Close()
	last, err := parent.Summary(ctx, lane, origin.Segments[lane]-1)
	return last.GetEnd().GetIndex(), err
}

// noteOrigin acts once. Unless the archive's name vouches for it, it waits until a segment there is confirmed to be the lane's own.
func (a *Archiver) noteOrigin(confirmed bool) error {
	origin, _ := a.Archive.descent()
	if origin == nil || a.Cluster == nil || a.originNoted || !confirmed && !a.vouchedFor() {
		return nil
	}
	err := a.Cluster.NoteOrigin(origin)
	a.originNoted = err == nil
	return err
}
