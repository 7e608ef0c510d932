package archive

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history"
)

// begin makes an empty place the cluster's archive, if the log still has all that belongs there. A restored
// cluster's goes on from the old archive, as the one that the restore began did.
func (a *Archiver) begin(ctx context.Context, unclaimed error) error {
	lane, origin := a.Index, a.Cluster.Origin()
	if err := CheckLocation(a.Archive.location); err != nil {
		return err
	}
	if origin == nil && a.Cluster.Name().GetRestore() != "" {
		return fmt.Errorf("%w. Only a node that has read the last archive of a restored cluster can begin another, and this one has not", unclaimed)
	}
	inherited, err := lastInherited(ctx, origin, lane.Lane)
	if err != nil {
		return fmt.Errorf("%w. A new one must go on from the archive that the cluster was restored from: %w", unclaimed, err)
	}
	first := lane.Journal.First(lane.Lane)
	if max(first, 1) != inherited+1 {
		return fmt.Errorf("%w. It cannot be a new one, as only the last has the entries before %d; copy that one there", unclaimed, first)
	}
	if lane.Lane != model.ControlLane || first <= 1 && lane.Status().Position.GetIndex() == 0 {
		return history.ErrBehind
	}
	// The origin comes first, since whoever finds an archive in use looks for it only once.
	if origin != nil {
		if err := a.Archive.inherit(ctx, origin); err != nil {
			return err
		}
	}
	_, err = a.Archive.name(ctx, a.Cluster.Name(), false)
	return err
}

// lastInherited returns the last entry of a lane that lies in the archive that an origin names, or 0.
func lastInherited(ctx context.Context, origin *historypb.Origin, lane model.LaneID) (uint64, error) {
	if int(lane) >= len(origin.GetSegments()) || origin.Segments[lane] == 0 {
		return 0, nil
	}
	parent, err := openParent(origin, nil)
	if err != nil {
		return 0, err
	}
	defer parent.Close()
	last, err := parent.Summary(ctx, lane, origin.Segments[lane]-1)
	return last.GetEnd().GetIndex(), err
}

// inherit is SetOrigin for an archive that others are using.
func (a *Archive) inherit(ctx context.Context, origin *historypb.Origin) error {
	if _, err := a.Origin(ctx); err != nil {
		return err
	}
	stored := new(historypb.Origin)
	err := a.createMessage(ctx, originKey, origin, stored)
	if err == nil && !proto.Equal(stored, origin) {
		err = fmt.Errorf("archive %s %w; give each restore its own archive", a.location, errForeign)
	}
	return err
}

// noteOrigin acts once. Unless the archive's name vouches for it, it waits until a segment there is confirmed to be the lane's own.
func (a *Archiver) noteOrigin(confirmed bool) error {
	origin, _ := a.Archive.lineage()
	if origin == nil || a.Cluster == nil || a.originNoted || !confirmed && !a.vouchedFor() {
		return nil
	}
	err := a.Cluster.NoteOrigin(origin)
	a.originNoted = err == nil
	return err
}
