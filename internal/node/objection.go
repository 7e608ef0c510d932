package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// testimonyWithin is how long an archive that does not answer delays a cluster's start.
	testimonyWithin = 5 * time.Second
	// endedEvery is how often a running node asks the archive whether its lineage has ended.
	endedEvery = 5 * time.Second
)

// objection returns lane.Settings.Objection. Folders that were all put back together look just like a restart, so only the archive and other nodes can tell.
func (o *Options) objection(ctx context.Context, lanes int) func(model.LaneID, uint64) string {
	var testimony atomic.Pointer[archive.Testimony]
	if o.Cluster.Archive == "" || o.identity.Blank() {
		testimony.Store(new(archive.Testimony))
		lanes = 0
	}
	if o.Cluster.Archive != "" {
		// No context ends the wait for a folder's server.
		time.AfterFunc(testimonyWithin, func() {
			if ctx.Err() == nil {
				o.identity.NoteEnded(nil, false)
			}
			testimony.CompareAndSwap(nil, new(archive.Testimony))
		})
		location := o.Cluster.ArchiveLocation()
		go func() {
			for ; ; history.Sleep(ctx, endedEvery) {
				said := archive.Testify(ctx, location, o.identity, lanes)
				if ctx.Err() != nil {
					return
				}
				o.identity.NoteEnded(said.Ended, said.Whole)
				// Only what was archived before the start tells against the logs.
				if lanes > 0 {
					testimony.Store(&said)
					lanes = 0
				}
			}
		}()
	}
	return func(lane model.LaneID, last uint64) string {
		said := testimony.Load()
		if said == nil {
			return "asking the archive whether the folders are old copies"
		}
		if err := o.identity.Ended(); err != nil {
			return err.Error()
		}
		if int(lane) < len(said.Committed) && last < said.Committed[lane] {
			return fmt.Sprintf("the archive has this lane through entry %d, and its logs end at %d; put back the later folders, or restart every journal node "+
				"with --accept-loss to go on from the archive, or with --accept-loss --rewind to go on from these folders", said.Committed[lane], last)
		}
		return ""
	}
}
