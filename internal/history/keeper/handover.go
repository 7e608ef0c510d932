package keeper

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A new replica builds its index and its catalog from the archive. These say whether a lane can do without an old one's.

const (
	watchArchiveEvery = time.Second
	// archiveReadLasts is how long an archive that has been read is taken to be up.
	archiveReadLasts = 3 * time.Second
)

// LacksHistory reports whether the node has yet to index a lane or, for the control lane, to build its catalog.
func (k *Keeper) LacksHistory(lane model.LaneID) bool {
	r := k.replica(lane)
	return r == nil || !r.index.Whole() || r.catalog != nil && !r.catalog.Whole()
}

// Irreplaceable reports whether the node is a lane's only replica, and a successor would need an archive that has not just been read.
func (k *Keeper) Irreplaceable(lane model.LaneID) bool {
	r := k.replica(lane)
	return r != nil && r.archiver != nil && k.isOnlyReplica(lane) && time.Since(time.Unix(0, r.archiveRead.Load())) > archiveReadLasts
}

// isOnlyReplica is false while the log has every entry, or there is no node to move it to.
func (k *Keeper) isOnlyReplica(lane model.LaneID) bool {
	topology := k.config.Journal.Topology()
	lanes := topology.GetLanes()
	return int(lane) < len(lanes) && len(lanes[lane].Replicas) == 1 && len(topology.Nodes) > 1 && k.config.Journal.First(lane) > 1
}

// watchArchive reads the first segment's summary, which takes the archives that the cluster was restored from too.
func (k *Keeper) watchArchive(ctx context.Context, r *replica) {
	for lane := r.index.Lane; ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(watchArchiveEvery)) {
		if !k.isOnlyReplica(lane) {
			continue
		}
		if _, err := k.archive.ReadIndex(ctx, lane, r.index.First(), 0, index.RowBytes); err != nil {
			continue
		}
		if begun, _ := k.archive.Begun(ctx); begun {
			r.archiveRead.Store(time.Now().UnixNano())
		}
	}
}
