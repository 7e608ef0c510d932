package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	settleEvery = 500 * time.Millisecond
	// archiveWait is how long an empty journal node's start waits for a bucket that does not answer.
	archiveWait = 2 * time.Second
)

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

// consultArchive reports whether the lanes of an empty journal node have begun, or may have, so that it
// must not found them again. A loss is accepted only beside the cluster's own archive, which may hold more than any log.
func (o *Options) consultArchive(ctx context.Context) (begun bool, _ error) {
	if o.ID.Role() != model.Journal || o.Cluster.Archive == "" || !o.AcceptLoss && !o.identity.Blank() {
		return false, nil
	}
	kept, err := archive.Open(o.Cluster.ArchiveLocation())
	if err != nil {
		return false, err
	}
	defer kept.Close()
	// A folder may need longer to be mounted, or to wake.
	if !o.AcceptLoss && !kept.IsFolder() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, archiveWait)
		defer cancel()
	}
	standing, err := kept.Belongs(ctx, o.identity)
	name := o.identity.Name()
	// Only a cluster of an earlier release has an archive without a name.
	if err == nil && !standing.Named && !standing.Damaged && name.Id+name.Restore != "" {
		err = fmt.Errorf("archive %s does not bear this cluster's name; if it is the one to go on from, use `reprise restore`", kept.Location())
	}
	switch {
	case o.AcceptLoss && err != nil:
		return false, fmt.Errorf("%w. To accept a loss without the archive, remove its setting for this start", err)
	case o.AcceptLoss || errors.Is(err, archive.ErrUnclaimed):
		return false, nil
	case err == nil:
		begun, err = kept.Begun(ctx)
	}
	if errors.Is(err, archive.ErrHung) {
		o.unmarkable = fmt.Sprintf("its data folder is empty, and it could not read its archive (%v), so it founds no cluster. "+
			"If the cluster is new, restart it once the archive answers", err)
		o.Log.Warn(o.unmarkable, "data", o.DataDir)
		return true, nil
	}
	// The archiver reports an error. The control lane names the archive once it has begun, which it does without other lanes' founders.
	mayHave := err != nil || slices.Contains(o.Cluster.Topology().Lanes[model.ControlLane].Founders, uint32(o.ID))
	return begun || mayHave && o.cannotTellItHasRun(), nil
}
