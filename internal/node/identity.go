package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const settleEvery = 500 * time.Millisecond

// inOwnCluster runs a node for as long as its folder and its peers are of one cluster. A node
// that has no journal to lose follows the journal nodes into another, and starts again.
func (o Options) inOwnCluster(ctx context.Context, fs disk.FS, run func(context.Context, Options) error) error {
	for {
		running, stop := context.WithCancelCause(ctx)
		record, err := identity.Open(identity.Config{
			Self: o.ID, Disk: fs, ID: o.Cluster.ID, Founding: o.Cluster.Topology(), Archive: o.Cluster.Archive,
			AcceptLoss: o.AcceptLoss, Stop: stop, Log: o.Log,
		})
		if err == nil && o.ID.Role() == model.Journal {
			err = restore.Finish(fs, record)
		}
		if err != nil {
			stop(nil)
			return fmt.Errorf("%s cannot start in %s: %w", o.ID, o.DataDir, err)
		}
		var settling sync.WaitGroup
		settling.Go(func() {
			for ; running.Err() == nil; history.Sleep(running, settleEvery) {
				record.Settle()
			}
		})
		o.identity = record
		err = run(running, o)
		cause := context.Cause(running)
		stop(nil)
		if settling.Wait(); cause == nil || ctx.Err() != nil {
			return err
		}
		if again, err := record.Rejoin(cause); !again {
			return cause
		} else if err != nil {
			return err
		}
		o.Log.Warn(cause.Error() + "; joining theirs")
	}
}

// consultArchive accepts a loss only beside the cluster's own archive, which may hold more than any log.
func (o *Options) consultArchive(ctx context.Context) error {
	if o.ID.Role() != model.Journal || o.Cluster.Archive == "" || !o.AcceptLoss {
		return nil
	}
	kept, err := archive.Open(o.Cluster.ArchiveLocation())
	if err != nil {
		return err
	}
	defer kept.Close()
	standing, err := kept.Belongs(ctx, o.identity)
	// Only a cluster of an earlier release that was never restored has an archive without a name.
	if err == nil && !standing.Named && !standing.Damaged && o.Cluster.ID+o.identity.Origin().GetArchive() != "" {
		err = fmt.Errorf("archive %s does not bear this cluster's name; if it is the one to go on from, use `reprise restore`", kept.Location())
	}
	if err != nil {
		return fmt.Errorf("%w. To accept a loss without the archive, remove its setting for this start", err)
	}
	return nil
}
