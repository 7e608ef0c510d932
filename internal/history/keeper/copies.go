package keeper

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// released returns the last epoch that the log of the control lane has let go.
func (k *Keeper) released() model.Epoch {
	if k.config.Snapshot == nil {
		return 0
	}
	books, err := ledger.Load(model.ControlLane, k.config.Snapshot(model.ControlLane).Data)
	if err != nil {
		return 0
	}
	return books.Seal.Epoch
}

// freeze returns the replica's table, once it covers so many segments.
func (r *replica) freeze(ctx context.Context, segments uint64) (*runs.Frozen, error) {
	if r.catalog == nil {
		return r.index.FreezeMap(ctx, segments)
	} else if segments > r.index.Closed() {
		return nil, history.ErrBehind
	}
	last, err := r.index.Summary(segments - 1)
	if err != nil {
		return nil, err
	}
	return r.catalog.Freeze(ctx, model.Epoch(last.End.Epoch), r.archiver.Archive.AcceptedLoss())
}
