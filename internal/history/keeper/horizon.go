package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// reachEvery is how often a collector looks whether the archive has caught up.
	reachEvery                         = 250 * time.Millisecond
	firstLookWithin, firstRecordWithin = 2 * time.Second, 5 * time.Second
	// An archive has stalled if it stands still for refusedFor while it fails this node, or for stalledAfter, which allows for a large upload.
	refusedFor, stalledAfter = 3 * time.Second, 5 * time.Minute
	// earlierCatalog is a folder of the keeper's that holds one while a record is made.
	earlierCatalog = "earlier-catalog"
)

// knownHorizon is the latest of the archive's records that the node has read.
type knownHorizon struct {
	first sync.Once
	// read says that FollowHorizon has had an answer.
	read       atomic.Bool
	looksUntil atomic.Pointer[time.Time]
	mu         sync.Mutex
	record     *historypb.Horizon
}

// Horizon returns the record with which the history is known to begin, or nil.
func (k *Keeper) Horizon() *historypb.Horizon {
	k.horizon.mu.Lock()
	defer k.horizon.mu.Unlock()
	return k.horizon.record
}

func (k *Keeper) adopt(record *historypb.Horizon) {
	k.horizon.mu.Lock()
	defer k.horizon.mu.Unlock()
	if known := k.horizon.record; record.Number > known.GetNumber() || k.archive.Wrote(record) && !k.archive.Wrote(known) {
		k.horizon.record = record
	}
}

// FollowHorizon reads the archive's latest record, and has the node's indexes and logs let go of what lies before it.
func (k *Keeper) FollowHorizon(ctx context.Context) error {
	if k.archive == nil {
		return nil
	}
	record, err := horizon.Own(ctx, k.archive, k.source)
	if record.GetEpoch() != 0 {
		k.adopt(record)
	}
	if err != nil {
		return err
	}
	k.horizon.read.Store(true)
	for lane, first := range record.GetSegments() {
		// An ancestor's record does not speak for the segments that this lineage archives again.
		if r := k.replica(model.LaneID(lane)); r != nil && k.archive.Wrote(record) {
			err = errors.Join(err, r.index.Expire(first))
		}
	}
	return err
}

func (k *Keeper) readOnce(ctx context.Context) error {
	if k.horizon.read.Load() {
		return nil
	}
	return k.FollowHorizon(ctx)
}

// lookOnce is for a request that comes just after the node's start, when a new lineage may not be in the archive yet.
// If the archive is down, only the first requests wait for it.
func (k *Keeper) lookOnce(ctx context.Context) {
	if k.horizon.read.Load() {
		return
	}
	k.horizon.looksUntil.CompareAndSwap(nil, new(time.Now().Add(firstRecordWithin)))
	ctx, cancel := context.WithDeadline(ctx, *k.horizon.looksUntil.Load())
	defer cancel()
	for ctx.Err() == nil && k.FollowHorizon(ctx) != nil {
		history.Sleep(ctx, reachEvery)
	}
}

// overtaken reports whether a read that began under a record has failed because the archive has a later one.
func (k *Keeper) overtaken(ctx context.Context, began *historypb.Horizon, err error) bool {
	if k.archive == nil || !archive.IsLoss(err) {
		return false
	}
	k.lookForRecord(ctx)
	return k.Horizon() != began
}

// lookForRecord is for a read, which FollowHorizon itself may have made. If the archive cannot tell whose an ancestor's record is, an index that begins where it does vouches for it.
func (k *Keeper) lookForRecord(ctx context.Context) {
	record, _ := k.archive.Horizon(ctx) // The read goes on with the last one.
	own, known := k.archive.Shares(record)
	for lane, first := range record.GetSegments() {
		r := k.replica(model.LaneID(lane))
		own = own || !known && r != nil && first > 0 && r.index.First() == first
	}
	if own {
		k.adopt(record)
	}
}

// horizonEpoch returns that of the record, after a look if an index or a collector knows of a later one.
func (k *Keeper) horizonEpoch(ctx context.Context, lane *index.Lane, announced uint64) uint64 {
	known := k.Horizon()
	switch {
	case k.archive == nil:
	case announced > known.GetEpoch():
		k.lookForRecord(ctx)
	case known == nil && lane.Holes().At(0).GetExpired():
		// Every reader asks for the status, also while the archive is down.
		k.horizon.first.Do(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), firstLookWithin)
			defer cancel()
			k.lookForRecord(ctx)
		})
	}
	return k.Horizon().GetEpoch()
}

// Collector returns one for the node's archive, or nil if it has none. checkpoint asks for one, which closes every lane's segment.
func (k *Keeper) Collector(checkpoint func(context.Context) error) *horizon.Collector {
	if k.archive == nil {
		return nil
	}
	return &horizon.Collector{
		Archive: k.archive, Source: k.source, Catalog: k.wholeCatalog, Known: k.Horizon, Look: k.lookOnce, Read: k.readOnce,
		Archived: func(ctx context.Context, through model.Epoch) error { return k.awaitArchived(ctx, through, checkpoint) },
		SecureCatalog: func(ctx context.Context, through model.Epoch, base *historypb.Horizon) (*historypb.TableCopy, error) {
			r, err := k.wholeControl()
			if err != nil {
				return nil, err
			}
			// A full archive has no room for a copy that no restore could use.
			if k.cannotArchive() {
				through = max(through, model.Epoch(r.index.Status().Position.GetEpoch()))
			}
			if err := k.awaitArchived(ctx, through, checkpoint); err != nil {
				return nil, err
			}
			// A copy replaces any of the same segment, which may be the only one that a restore can use yet.
			segment, err := r.index.Find((*historypb.Position).GetEpoch, uint64(through))
			if err != nil {
				return nil, err
			}
			return r.copier.CopyTwice(ctx, r.freeze, max(segment.Number+1, r.index.Closed()), base)
		},
		SecureCatalogAsOf: k.secureCatalogAsOf,
	}
}

func (k *Keeper) secureCatalogAsOf(ctx context.Context, epoch model.Epoch, base *historypb.Horizon) (*historypb.TableCopy, error) {
	r, err := k.wholeControl()
	if err != nil {
		return nil, err
	}
	segment, err := r.index.Find((*historypb.Position).GetEpoch, uint64(epoch))
	if err := cmp.Or(err, k.dir.RemoveAll(earlierCatalog)); err != nil {
		return nil, err
	}
	copied, err := r.copier.CopyTwice(ctx, func(ctx context.Context, segments uint64) (*runs.Frozen, error) {
		return catalog.AsOf(ctx, disk.Sub(k.dir, earlierCatalog), k.source, k.archive.Copies(model.ControlLane), segments, epoch, k.archive.AcceptedLoss())
	}, segment.Number+1, base)
	return copied, errors.Join(err, k.dir.RemoveAll(earlierCatalog))
}

// wholeControl returns the control lane's replica, if its catalog knows of every hold.
func (k *Keeper) wholeControl() (*replica, error) {
	r := k.replica(model.ControlLane)
	if r == nil {
		return nil, fmt.Errorf("%s has no catalog", k.config.Self)
	}
	return r, k.unfitToCollect(r)
}

func (k *Keeper) unfitToCollect(control *replica) error {
	return cmp.Or(k.OtherRun(), k.catalogProblem(control))
}

// catalogProblem passes over what a partial restore has given up, since nothing could mend that.
func (k *Keeper) catalogProblem(r *replica) error {
	if r.catalog == nil {
		return nil
	} else if k.archive == nil {
		return r.catalog.Problem(0)
	}
	return r.catalog.Problem(k.archive.AcceptedLoss())
}

func (k *Keeper) wholeCatalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	r, err := k.wholeControl()
	if err != nil {
		return nil, err
	}
	answer, err := r.catalog.Query(ctx, query, atLeast)
	return answer, cmp.Or(err, k.unfitToCollect(r))
}

func (k *Keeper) awaitArchived(ctx context.Context, through model.Epoch, checkpoint func(context.Context) error) error {
	last, since := model.Epoch(0), time.Now()
	for asked := false; ctx.Err() == nil; asked = true {
		if reached, err := k.archive.Reach(ctx); err != nil || reached >= through {
			return err
		} else if _, err := k.source.Await(ctx, through+1); err != nil {
			return err
		} else if reached > last {
			last, since = reached, time.Now()
		} else if still := time.Since(since); still > stalledAfter || still > refusedFor && k.cannotArchive() {
			return fmt.Errorf("%w after epoch %d; if it is full, move the horizon further, or give it room", horizon.ErrStalled, reached)
		}
		if !asked {
			if err := checkpoint(ctx); err != nil {
				return err
			}
		}
		history.Sleep(ctx, reachEvery)
	}
	return ctx.Err()
}

func (k *Keeper) cannotArchive() bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for _, r := range k.replicas {
		if r.archiver.Problem() != nil {
			return true
		}
	}
	return false
}
