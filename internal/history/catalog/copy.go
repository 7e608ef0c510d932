package catalog

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// To derive a catalog takes as long as the history is. So replicas copy theirs to the archive, and one that is behind its log starts from there.

// lookAgainAfter is the least time between two looks at the copies, and lookAtLeastEvery the most.
const lookAgainAfter, lookAtLeastEvery = 5 * time.Second, time.Hour

var errCopyDue = errors.New("a copy may be ahead of the catalog")

// Copies are those of a catalog.
type Copies struct {
	runs.Shelf
	// Released returns the last epoch that the node's log has let go.
	Released func() model.Epoch

	nextLook time.Time
	rest     time.Duration
	// distrusted says that the catalog held another cluster's jobs, as its copies then may.
	distrusted bool
}

// due reports whether a catalog that needs an epoch should look for a copy first.
func (c *Copies) due(needed model.Epoch) bool {
	return c != nil && !c.distrusted && time.Now().After(c.nextLook) && c.Released() >= max(needed, 1)
}

// overdue is due after a look that has failed. It costs nothing otherwise.
func (c *Copies) overdue(needed model.Epoch) bool {
	if c == nil || c.rest == 0 || time.Now().Before(c.nextLook) {
		return false
	} else if !c.due(needed) {
		c.rest = 0
	}
	return c.rest > 0
}

// lookForCopy comes while the files are closed. If it fails, the history may still be had from other replicas.
func (c *Catalog) lookForCopy(ctx context.Context) {
	head, err := c.src.Head(ctx)
	for ; err == nil && head.Sealed < c.Copies.Released() && ctx.Err() == nil; head, err = c.src.Head(ctx) {
		history.Sleep(ctx, retryAfter) // No index has got that far yet.
	}
	if err == nil {
		err = adopt(ctx, c.fs, c.src, c.Copies, math.MaxUint64, head.Sealed)
	}
	copies := c.Copies
	if err == nil {
		copies.rest, copies.nextLook = 0, time.Now().Add(lookAtLeastEvery)
		return
	}
	copies.rest = min(copies.rest+lookAgainAfter, lookAtLeastEvery)
	copies.nextLook = time.Now().Add(copies.rest)
}

// adopt takes the latest copy that is of this history, and no later than an epoch.
func adopt(ctx context.Context, fs disk.FS, src history.Source, shelf runs.Shelf, most uint64, through model.Epoch) error {
	table, err := runs.Open(fs, folder)
	if err != nil {
		return err
	}
	err = table.Adopt(ctx, shelf, most, func(mark runs.Mark) (bool, error) {
		if sealOf(mark).Epoch > through {
			return false, nil
		}
		has, err := hasSeal(ctx, src, sealOf(mark))
		if cluster.Damaged(err) || errors.Is(err, history.ErrExpired) {
			return false, nil
		}
		return has, err
	})
	return errors.Join(err, table.Close())
}

func sealOf(mark runs.Mark) model.Seal {
	return model.Seal{Epoch: model.Epoch(mark[0]), Time: model.Time(mark[1])}
}

// hasSeal reports whether a history is known to have a seal.
func hasSeal(ctx context.Context, src history.Source, seal model.Seal) (bool, error) {
	timed, can := src.(timedSource)
	if !can || seal.Epoch == 0 {
		return false, nil
	}
	times, err := timed.Times(ctx, seal.Epoch, seal.Epoch)
	return slices.Equal(times, []model.Time{seal.Time}), err
}

// Freeze returns the files once they reach an epoch, or history.ErrBehind. A gap must not spread
// to other replicas while the archive may yet be mended, so it is allowed only if it lies by the epoch through which losses have been accepted.
func (c *Catalog) Freeze(ctx context.Context, atLeast, accepted model.Epoch) (*runs.Frozen, error) {
	c.Secure(ctx, atLeast)
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.store == nil || c.saved < atLeast {
		return nil, history.ErrBehind
	}
	return c.store.freezeIfWhole(accepted)
}

func (s *store) freezeIfWhole(accepted model.Epoch) (*runs.Frozen, error) {
	if s.hasMendableGap(accepted) || !s.mending.saved && !s.mending.givenUp(accepted) {
		return nil, history.ErrBehind
	}
	return s.Freeze()
}
