package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// The plan holds every node of one restore to the lineage that the first one drew, and to the history that it saw. A later restore with the
// same configuration must not be held to those too. So each node leaves a mark when it is done, and a second restore meets the marks of the first.

const (
	planKey        = "restore-plan"
	restoredPrefix = "restored-"
	// A cluster that runs archives some of each lane in growsWithin, even if it is idle.
	growsWithin = 80 * time.Second
)

// ErrUsed marks an archive that an earlier restore has had.
var ErrUsed = errors.New("belongs to an earlier restore")

// BeginRestore gives the archive to a restore, and returns the plan of its first node. That must be the wanted one, but for what is drawn.
func (a *Archive) BeginRestore(ctx context.Context, cluster string, wanted *historypb.RecoveryPlan) (*historypb.RecoveryPlan, error) {
	plan := new(historypb.RecoveryPlan)
	if err := a.createMessage(ctx, planKey, wanted, plan); err != nil {
		return nil, err
	}
	if !proto.Equal(plan.Origin, wanted.Origin) || !proto.Equal(plan.Topology, wanted.Topology) {
		return nil, fmt.Errorf("archive %s belongs to a cluster restored from %s at epoch %d; use that restore's --from and configuration, or a new archive",
			a.location, plan.Origin.GetArchive(), plan.Origin.GetEpoch())
	}
	return plan, a.Begin(ctx, &journalpb.ClusterName{Id: cluster, Lineage: plan.Lineage}, plan.Origin)
}

// NoteRestored records that a node of the archive's restore is done.
func (a *Archive) NoteRestored(ctx context.Context, node model.NodeID) error {
	return a.mark(ctx, restoredPrefix+node.String())
}

// UnfinishedRestore returns the plan of the restore that has begun in the archive, or nil if the archive is empty. It returns an
// ErrUsed unless the node can still be part of that. The lineage that it is restored from may have gone on by mostGrowth.
func (a *Archive) UnfinishedRestore(ctx context.Context, from, lineage string, node model.NodeID, mostGrowth time.Duration) (*historypb.RecoveryPlan, error) {
	if err := a.store.Make(ctx); err != nil {
		return nil, err
	}
	// The plan is written before all else, so it is looked for after all else.
	used, err := a.Begun(ctx)
	owner, unnamed := a.owner(ctx)
	plan := new(historypb.RecoveryPlan)
	switch err := cmp.Or(err, unnamed, a.readMessage(ctx, planKey, plan)); {
	case errors.Is(err, ErrMissing) && (used || owner != nil):
		return nil, fmt.Errorf("archive %s is not empty; give the restored cluster a new one", a.location)
	case errors.Is(err, ErrMissing):
		return nil, a.CheckConditions(ctx) // This node is the first.
	case err != nil:
		return nil, err
	}
	done, err := a.list(ctx, restoredPrefix)
	written, unlisted := a.list(ctx, prefixOf(plan.Lineage))
	if err = cmp.Or(err, unlisted); err != nil {
		return nil, err
	}
	again := slices.Contains(done, node.String()) || slices.Contains(plan.Parties, uint32(node))
	if again && slices.ContainsFunc(written, func(name string) bool {
		return strings.HasPrefix(name, firstTokenPrefix) || strings.HasPrefix(name, "lane-")
	}) {
		return nil, fmt.Errorf("archive %s %w, whose cluster has run", a.location, ErrUsed)
	}
	if lineage = cmp.Or(lineage, plan.Parent); again {
		// An interrupted drill goes on with its copy. Once the old cluster has stopped, a restore must have all that it did.
		copying := !slices.Contains(done, node.String()) && slices.ContainsFunc(written, isInheritedFolder)
		if err := a.checkSource(ctx, plan.Origin, from, lineage, 0); !errors.Is(err, ErrUsed) || !copying || !grows(ctx, from, plan.Origin.Lineage) {
			return plan, err
		}
	}
	return plan, a.checkSource(ctx, plan.Origin, from, lineage, mostGrowth)
}

func isInheritedFolder(name string) bool { return strings.TrimSuffix(name, "/")+"/" == inheritedFolder }

// grows reports whether a lineage gains history while it is watched, and so whether its cluster runs.
func grows(ctx context.Context, location, lineage string) bool {
	old, first, err := OpenAt(ctx, location, &historypb.Origin{Lineage: lineage})
	if err != nil || old.Close() != nil {
		return false
	}
	for end := time.Now().Add(growsWithin); ctx.Err() == nil && time.Now().Before(end); history.Sleep(ctx, time.Second) {
		if now, err := latestIn(ctx, location, first); err == nil && isLater(now, first) {
			return true
		}
	}
	return false
}

// isLater reports whether a lineage holds more at one origin than at another. While a lane is stalled, it grows without gaining a verified epoch.
func isLater(now, then *historypb.Origin) bool {
	return now.Epoch > then.Epoch || now.Epoch == then.Epoch && now.Extent[model.ControlLane] > then.Extent[model.ControlLane]
}

// reach returns the time at which a restore from an origin ends, or a little more.
func (a *Archive) reach(ctx context.Context, at *historypb.Origin) (model.Time, error) {
	if cut, err := a.CutAt(ctx, at.Extent); err != nil && !IsLoss(err) && !errors.Is(err, ErrEmpty) {
		return 0, err
	} else if !cut.Overhangs {
		return a.timeOf(ctx, at.Epoch)
	}
	last, err := a.Summary(ctx, model.ControlLane, at.Extent[model.ControlLane]-1)
	return model.Time(last.GetEnd().GetTime()), err
}

// checkSource returns an ErrUsed unless a restore that began now would have an origin's history, and at most so much more.
func (a *Archive) checkSource(ctx context.Context, origin *historypb.Origin, from, lineage string, mostGrowth time.Duration) error {
	at := &historypb.Origin{Lineage: lineage, Lost: origin.Lost}
	// A restore that had to stop short of a loss would do so again, however much the archive holds after it.
	if slices.ContainsFunc(origin.Lost, func(h *historypb.Hole) bool {
		return int(h.Lane) < len(origin.Extent) && h.From >= origin.Extent[h.Lane]
	}) {
		at = proto.CloneOf(origin)
		at.Lineage = cmp.Or(lineage, at.Lineage)
	}
	old, now, err := OpenAt(ctx, from, at)
	if err != nil {
		return err
	}
	defer old.Close()
	if old.location != origin.Archive || now.Lineage != origin.Lineage {
		return fmt.Errorf("archive %s %w, from the lineage %s of %s", a.location, ErrUsed, origin.Lineage, origin.Archive)
	}
	if !isLater(now, origin) {
		return nil
	}
	began, err := old.reach(ctx, origin)
	ends, unread := old.reach(ctx, now)
	if err = cmp.Or(err, unread); err == nil && time.Duration(ends-began) > mostGrowth {
		err = fmt.Errorf("archive %s %w, which ends at epoch %d, and %s has since gone on by %s", a.location, ErrUsed, origin.Epoch, origin.Archive, time.Duration(ends-began).Round(time.Millisecond))
	}
	return err
}
