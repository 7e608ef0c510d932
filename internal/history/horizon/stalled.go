package horizon

import (
	"context"
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// A record waits until the present is archived, which a full archive never allows. So beside one that has stalled, a record is made of
// what it has: an earlier checkpoint, and the catalog as of its end. The record alone then tells a restored cluster of the move.

// ErrStalled marks an archive that takes no more of the history.
var ErrStalled = errors.New("the archive takes no more history")

// free deletes what a stalled archive can do without. It returns that stall unless it has made a new record.
func (c *Collector) free(ctx context.Context, base *historypb.Horizon, wanted *journalpb.GridHorizon, stall error) error {
	next, reach, err := c.planAsArchived(ctx, &census{catalog: c.Catalog, epoch: model.Epoch(wanted.ChangedEpoch)}, base, wanted.At.GetEpoch())
	if err != nil {
		return errors.Join(stall, err)
	}
	dropped := func(job *historypb.KeptJob) bool { return archive.KeptJob(next, job.Id) == nil }
	if !c.Archive.Wrote(base) || next.Epoch > base.Epoch || slices.ContainsFunc(base.Jobs, dropped) {
		if next.Catalog, err = c.SecureCatalogAsOf(ctx, reach, base); err == nil {
			err = c.propose(ctx, base, next)
		}
		if err != nil {
			return errors.Join(stall, err)
		}
		stall = nil
	}
	return errors.Join(stall, c.sweep(ctx, next))
}

// planAsArchived is plan for the latest checkpoint that the archive reaches. It keeps every job that was live there, since a restore may find it so.
func (c *Collector) planAsArchived(ctx context.Context, known *census, base *historypb.Horizon, through uint64) (*historypb.Horizon, model.Epoch, error) {
	reach, err := c.Archive.Reach(ctx)
	if err != nil {
		return nil, 0, err
	}
	epochs, err := c.checkpoints(ctx, base, min(through, uint64(reach)))
	if err != nil {
		return nil, 0, err
	}
	asItIs := *c
	asItIs.Archived = func(context.Context, model.Epoch) error { return nil }
	next, err := asItIs.plan(ctx, known, base, epochs, 0)
	return next, reach, err
}
