package horizon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// A record passes at most strideCheckpoints, so that a stop loses little work.
	strideCheckpoints = 512
	// mostExpiring jobs are named by a dry run.
	mostExpiring = 1000
)

// Collector brings an archive in line with the journal's horizon. Any number may run at once, on any nodes.
type Collector struct {
	Archive *archive.Archive
	Source  *cluster.Source
	// Catalog must know of every hold.
	Catalog Catalog
	// Archived returns once a restore would reach an epoch, or ErrStalled.
	Archived func(ctx context.Context, through model.Epoch) error
	// SecureCatalog archives two copies of the catalog that reach an epoch, and returns the one for the record after base.
	SecureCatalog func(ctx context.Context, through model.Epoch, base *historypb.Horizon) (*historypb.TableCopy, error)
	// SecureCatalogAsOf is the same for the catalog as it was at that very epoch, which it derives.
	SecureCatalogAsOf func(ctx context.Context, epoch model.Epoch, base *historypb.Horizon) (*historypb.TableCopy, error)
	// Known returns the latest record that the node has read, or nil. Look first reads the archive's, if the node has yet to.
	Known func() *historypb.Horizon
	Look  func(ctx context.Context)
	// Read is Look for a caller that cannot do without the record.
	Read func(ctx context.Context) error
	// Lenders returns the jobs whose history some live job of a catalog's needs.
	Lenders func(ctx context.Context, catalog Ask) (map[uint64]bool, error)
}

// Collect returns once the archive holds nothing that had expired by a state of the journal's horizon.
func (c *Collector) Collect(ctx context.Context, wanted *journalpb.GridHorizon) error {
	ctx = store.Freeing(store.Steady(ctx))
	for ctx.Err() == nil {
		base, err := Own(ctx, c.Archive, c.Source)
		if err != nil {
			return err
		}
		if c.Archive.Wrote(base) && base.ChangedEpoch >= wanted.ChangedEpoch {
			return c.sweep(ctx, base)
		}
		if err = c.advance(ctx, base, wanted); errors.Is(err, ErrStalled) {
			err = c.free(ctx, base, wanted, err)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *Collector) sweep(ctx context.Context, record *historypb.Horizon) error {
	c.Source.Announce(ctx, model.Epoch(record.Epoch)) // so that no new replay begins earlier
	return c.Archive.Sweep(ctx)
}

// advance proposes the record after base.
func (c *Collector) advance(ctx context.Context, base *historypb.Horizon, wanted *journalpb.GridHorizon) error {
	epochs, err := c.checkpoints(ctx, base, wanted.At.GetEpoch())
	if err != nil {
		return err
	}
	stride := epochs[:min(len(epochs), strideCheckpoints)]
	copied, err := c.SecureCatalog(ctx, slices.Max(stride), base)
	if err != nil {
		return err
	}
	known := &census{catalog: c.Catalog, epoch: model.Epoch(max(copied.Mark[0], wanted.ChangedEpoch))}
	next, err := c.plan(ctx, known, base, stride, wanted.At.GetEpoch())
	switch {
	case err != nil:
		return err
	case len(stride) == len(epochs):
		next.ChangedEpoch = wanted.ChangedEpoch
	case next.Epoch == base.GetEpoch():
		return fmt.Errorf("each of the %d checkpoints after epoch %d %w", len(stride)-1, next.Epoch, archive.ErrUnsound)
	}
	next.Catalog = copied
	return c.propose(ctx, base, next)
}

// propose gives a record what it keeps of the time before it, and creates it.
func (c *Collector) propose(ctx context.Context, base, next *historypb.Horizon) (err error) {
	if next.Extracts, err = thin(ctx, c.Archive, base, next); err != nil {
		return err
	} else if err := c.copyOut(ctx, base, next); err != nil {
		return err
	} else if next.Files, err = c.Archive.KeptFiles(ctx, base, next); err != nil {
		return err
	}
	return c.Archive.ProposeHorizon(ctx, next)
}

// Own returns the archive's latest record. Of an ancestor's that is not of the source's history, it returns only the number.
func Own(ctx context.Context, kept *archive.Archive, src *cluster.Source) (*historypb.Horizon, error) {
	record, err := kept.Horizon(ctx)
	if record == nil || kept.Wrote(record) {
		return record, err
	}
	src.CatchUp(ctx) // A node that has just started may not have indexed its own log.
	head, err := src.Head(ctx)
	var own *journalpb.HorizonMove
	if err == nil && uint64(head.Chained) >= record.Epoch {
		own, err = At(ctx, src, model.Epoch(record.Epoch))
	}
	if err != nil && !errors.Is(err, history.ErrExpired) {
		return nil, err
	} else if !bytes.Equal(own.GetHash(), record.Hash) {
		return &historypb.Horizon{Number: record.Number}, nil
	}
	return record, nil
}

// checkpoints lists those from a record's through an epoch. There is at least one.
func (c *Collector) checkpoints(ctx context.Context, base *historypb.Horizon, through uint64) ([]model.Epoch, error) {
	if _, err := c.Source.Await(ctx, model.Epoch(through)); err != nil {
		return nil, err
	}
	c.Source.CatchUp(ctx)
	epochs, err := c.Source.Checkpoints(ctx)
	epochs = slices.DeleteFunc(epochs, func(epoch model.Epoch) bool {
		return uint64(epoch) < base.GetEpoch() || uint64(epoch) > max(through, base.GetEpoch())
	})
	if err == nil && len(epochs) == 0 {
		err = fmt.Errorf("there is no checkpoint of the whole grid by epoch %d", through)
	}
	return epochs, err
}

// plan returns the record after base, without its extracts, at the last of some checkpoints that the archive has whole.
func (c *Collector) plan(ctx context.Context, known *census, base *historypb.Horizon, epochs []model.Epoch, horizon uint64) (next *historypb.Horizon, err error) {
	for _, epoch := range slices.Backward(epochs) {
		if next, err = c.planAt(ctx, known, base, epoch, horizon); !errors.Is(err, archive.ErrUnsound) {
			break
		}
	}
	return next, err
}

func (c *Collector) planAt(ctx context.Context, known *census, base *historypb.Horizon, epoch model.Epoch, horizon uint64) (*historypb.Horizon, error) {
	at, err := At(ctx, c.Source, epoch)
	if err != nil {
		return nil, err
	}
	next := &historypb.Horizon{Number: base.GetNumber() + 1, Epoch: at.Epoch, Time: at.Time, Hash: at.Hash}
	if next.Jobs, err = c.keptJobs(ctx, known, base, at, max(horizon, at.Epoch)); err != nil {
		return nil, err
	}
	// Otherwise a restore could bring back a job or a hold whose inputs are gone.
	if err := c.Archived(ctx, known.epoch); err != nil {
		return nil, err
	}
	if next.Segments, err = c.Archive.StartAt(ctx, next); err == nil {
		next.Continued, err = c.Archive.Continued(ctx)
	}
	return next, err
}

// Preview says what would go if the horizon moved from one epoch to a checkpoint, as of a third. It writes nothing.
func (c *Collector) Preview(ctx context.Context, from, to uint64, present model.Epoch) (*reprisev1.MoveHorizonResponse, error) {
	base, err := Own(ctx, c.Archive, c.Source)
	if err != nil {
		return nil, err
	}
	epochs, err := c.checkpoints(ctx, base, to)
	if err != nil {
		return nil, err
	}
	known := &census{catalog: c.Source.Catalog, epoch: present}
	// It waits only for a checkpoint that the archive has yet to get.
	next, _, err := c.planAsArchived(ctx, known, base, to)
	if err != nil || next.Epoch < uint64(slices.Max(epochs)) {
		if later, failure := c.plan(ctx, known, base, epochs, to); err != nil || !errors.Is(failure, ErrStalled) {
			next, err = later, failure
		}
	}
	if err != nil {
		return nil, err
	}
	next.Extracts = base.GetExtracts()
	preview := new(reprisev1.MoveHorizonResponse)
	for _, job := range next.Jobs {
		if job.StartEpoch != 0 && job.StartEpoch <= to {
			preview.KeptJobs = append(preview.KeptJobs, job.Id)
		}
	}
	if preview.Garbage, err = c.Archive.Garbage(ctx, next); err != nil {
		return nil, err
	}
	at, err := At(ctx, c.Source, model.Epoch(max(to, next.Epoch)))
	if err != nil {
		return nil, err
	}
	return preview, known.search(ctx, func(job *reprisev1.Job) bool {
		if grid.Expired(job, to) && !grid.Expired(job, from) {
			// It expires, though a live script or a stalled archive may put its deletion off.
			preview.KeptJobs = slices.DeleteFunc(preview.KeptJobs, func(id uint64) bool { return id == job.Id })
			if preview.MoreExpiring = len(preview.ExpiringJobs) == mostExpiring; !preview.MoreExpiring {
				preview.ExpiringJobs = append(preview.ExpiringJobs, job.Id)
			}
		}
		return !preview.MoreExpiring
	}, "ended < "+moment(at.Time, time.Second), "ended > "+moment(base.GetTime(), -time.Second))
}

// At describes a checkpoint as a horizon.
func At(ctx context.Context, src records.Source, epoch model.Epoch) (*journalpb.HorizonMove, error) {
	times, err := src.Times(ctx, epoch, epoch)
	if err != nil {
		return nil, err
	}
	hashes, err := src.Hashes(ctx, epoch, epoch)
	if err != nil {
		return nil, err
	}
	return &journalpb.HorizonMove{Epoch: uint64(epoch), Time: int64(times[0]), Hash: hashes[0][:]}, nil
}

// Latest returns the latest checkpoint after one epoch that is no later than another, nor than a time. It returns nil if there is none.
func Latest(ctx context.Context, src records.Source, after, through model.Epoch, at model.Time) (_ *journalpb.HorizonMove, err error) {
	epochs, err := src.Checkpoints(ctx)
	epochs = slices.DeleteFunc(epochs, func(epoch model.Epoch) bool { return epoch <= after || epoch > through })
	count := sort.Search(len(epochs), func(i int) bool {
		var times []model.Time
		if err == nil {
			times, err = src.Times(ctx, epochs[i], epochs[i])
		}
		return err != nil || times[0] > at
	})
	if err != nil || count == 0 {
		return nil, err
	}
	return At(ctx, src, epochs[count-1])
}
