package keeper

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// CatalogProgress says how far the node's catalog has come towards an epoch. It is idle on a node that has none.
func (k *Keeper) CatalogProgress(goal model.Epoch) stall.Mark {
	if r := k.replica(model.ControlLane); r != nil && r.catalog != nil {
		return r.catalog.Progress(goal)
	}
	return stall.Mark{Idle: true}
}

// IndexProgress says how far the node's index of a lane has come towards an entry. It is idle on a node that has none.
func (k *Keeper) IndexProgress(lane model.LaneID, goal uint64) stall.Mark {
	if r := k.replica(lane); r != nil {
		return r.index.Progress(goal)
	}
	return stall.Mark{Idle: true}
}
