package keeper

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/rederive"
)

// Tokens returns those that the grid holds after an entry of the node's own control lane, with no need for a majority.
// For entry 0, as on a node that lacks the lane, there are none.
func (k *Keeper) Tokens(ctx context.Context, entry uint64) ([]*journalpb.Token, error) {
	r := k.replica(model.ControlLane)
	if r == nil || entry == 0 {
		return nil, nil
	}
	status, err := r.index.Await(ctx, (*historypb.Position).GetIndex, entry)
	if err != nil || status.Position.Epoch == 0 {
		return nil, err
	}
	return rederive.Tokens(ctx, k.source, model.Epoch(status.Position.Epoch))
}
