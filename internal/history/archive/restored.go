package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// The origin holds every node of one restore to the history that the first one saw. A later restore with the same configuration
// must not be held to it too. So each node leaves a mark when it is done, and a second restore meets the marks of the first.
// That may have been interrupted before any was done, so the node that began it leaves one at once.

const (
	restoredPrefix = "restored-"
	beganKey       = "restore-began"
)

// ErrUsed marks an archive that an earlier restore has had.
var ErrUsed = errors.New("belongs to an earlier restore")

// NoteBegun records that a node has begun the archive's restore, unless another did so before. It comes after SetOrigin.
func (a *Archive) NoteBegun(ctx context.Context, node model.NodeID) error {
	return a.createMessage(ctx, beganKey, wrapperspb.String(node.String()), new(wrapperspb.StringValue))
}

// mayHaveBegun reports whether no other node is known to have begun the archive's restore.
func (a *Archive) mayHaveBegun(ctx context.Context, node model.NodeID) (bool, error) {
	first := new(wrapperspb.StringValue)
	err := a.readMessage(ctx, beganKey, first)
	if errors.Is(err, ErrMissing) {
		return true, nil
	}
	return first.Value == node.String(), err
}

// NoteRestored records that a node of the archive's restore is done.
func (a *Archive) NoteRestored(ctx context.Context, node model.NodeID) error {
	return a.createMessage(ctx, restoredPrefix+node.String(), timestamppb.Now(), new(timestamppb.Timestamp))
}

// CheckUnfinished returns an ErrUsed unless a node can still be part of the restore that gave the archive its origin, if it has one.
// The archive that it is restored from may have gone on by mostGrowth since that began.
func (a *Archive) CheckUnfinished(ctx context.Context, from string, node model.NodeID, mostGrowth time.Duration) error {
	origin, err := a.Origin(ctx)
	if origin == nil {
		return err
	}
	done, err := a.list(ctx, restoredPrefix)
	if err != nil {
		return err
	}
	again := slices.Contains(done, node.String())
	// Earlier releases left no marks.
	if again || len(done) == 0 {
		for _, prefix := range []string{firstTokenPrefix, "lane-"} {
			if ran, err := a.list(ctx, prefix); err != nil {
				return err
			} else if len(ran) > 0 {
				return fmt.Errorf("archive %s %w, whose cluster has run", a.location, ErrUsed)
			}
		}
	}
	old, now, err := OpenAt(ctx, from, nil)
	if err != nil {
		return err
	}
	defer old.Close()
	if old.location != origin.Archive {
		return fmt.Errorf("archive %s %w, from %s", a.location, ErrUsed, origin.Archive)
	}
	began, err := a.mayHaveBegun(ctx, node)
	if err != nil {
		return err
	}
	growth, err := old.growth(ctx, origin, now)
	if err == nil && (growth > mostGrowth || (again || began) && (growth > 0 || !slices.Equal(now.Forks, origin.Forks))) {
		err = fmt.Errorf("archive %s %w, which ends at epoch %d, and %s has since gone on to epoch %d", a.location, ErrUsed, origin.Epoch, origin.Archive, now.Epoch)
	}
	return err
}

// growth returns how much more history a restore would have now than it had before.
func (a *Archive) growth(ctx context.Context, before, now *historypb.Origin) (time.Duration, error) {
	if now.Epoch <= before.Epoch {
		return 0, nil
	}
	from, err := a.timeOf(ctx, before.Epoch)
	if err != nil {
		return 0, err
	}
	to, err := a.timeOf(ctx, now.Epoch)
	return time.Duration(to - from), err
}
