// Package operator holds an operator's tasks that take several calls of the API,
// such as taking a checkpoint, or changing a cluster's nodes and waiting for the result.
package operator

import (
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	pollEvery = 50 * time.Millisecond
	// askAgainAfter is how long a checkpoint may stay incomplete before another
	// is asked for. A shard that is moving or behind skips one.
	askAgainAfter = 5 * time.Second
)

// History returns the cluster's saved past.
func History(api *client.Client) *cluster.Source {
	return cluster.Dial(api.BulkHTTP(), api.Endpoints())
}

// Checkpoint takes a checkpoint of the whole grid, and returns its epoch once a replay can start from it.
func Checkpoint(ctx context.Context, api *client.Client) (model.Epoch, error) {
	list := History(api).Checkpoints
	if me, err := client.Call(ctx, api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{}); err != nil {
		return 0, err
	} else if me.Maintainer {
		list = func(ctx context.Context) ([]model.Epoch, error) { return shownCheckpoint(ctx, api) }
	}
	var first model.Epoch
	var askAt time.Time
	for patience := askAgainAfter; ; history.Sleep(ctx, pollEvery) {
		if time.Now().After(askAt) {
			asked, err := client.CallSlow(ctx, api, time.Second, client.API.Checkpoint, &reprisev1.CheckpointRequest{})
			if err != nil {
				return 0, err
			}
			if first == 0 {
				first = model.Epoch(asked.Epoch)
			}
			askAt, patience = time.Now().Add(patience), 2*patience
		}
		complete, err := list(ctx)
		if err != nil {
			return 0, err
		}
		if at, _ := slices.BinarySearch(complete, first); at < len(complete) {
			return complete[at], nil
		}
	}
}

// shownCheckpoint returns the latest that the status shows for all lanes, since a maintainer may not read the history.
func shownCheckpoint(ctx context.Context, api *client.Client) ([]model.Epoch, error) {
	status, err := client.Call(ctx, api, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return nil, err
	}
	latest := status.Lanes[model.ControlLane].CheckpointEpoch
	for _, lane := range status.Lanes {
		latest = min(latest, lane.CheckpointEpoch)
	}
	return []model.Epoch{model.Epoch(latest)}, nil
}
