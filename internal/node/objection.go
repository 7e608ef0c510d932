package node

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
)

// testimonyWithin is how long an archive that does not answer delays a cluster's start.
const testimonyWithin = 5 * time.Second

// objection returns lane.Settings.Objection. Folders that were all put back together look just like a restart, so only the archive and other nodes can tell.
func (o *Options) objection(ctx context.Context, lanes int) func(model.LaneID, uint64) string {
	var testimony atomic.Pointer[archive.Testimony]
	if o.Cluster.Archive == "" || o.identity.Blank() {
		testimony.Store(new(archive.Testimony))
	} else {
		// No context ends the wait for a folder's server.
		time.AfterFunc(testimonyWithin, func() { testimony.CompareAndSwap(nil, new(archive.Testimony)) })
		location := o.Cluster.ArchiveLocation()
		go func() { testimony.Store(new(archive.Testify(ctx, location, o.identity, lanes))) }()
	}
	return func(lane model.LaneID, last uint64) string {
		said := testimony.Load()
		if said == nil {
			return "asking the archive whether the folders are old copies"
		}
		if heir := cmp.Or(o.identity.Heir(), said.Heir); heir != "" {
			return fmt.Sprintf("the folders are of lineage %s, which a recovery has replaced with %s; put back the later folders, "+
				"or restart every journal node with --accept-loss", identity.Shown(o.identity.Lineage()), heir)
		}
		if int(lane) < len(said.Committed) && last < said.Committed[lane] {
			return fmt.Sprintf("the archive has this lane through entry %d, and its logs end at %d; put back the later folders, or restart every journal node "+
				"with --accept-loss to go on from the archive, or with --accept-loss --rewind to go on from these folders", said.Committed[lane], last)
		}
		return ""
	}
}
