package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A catalog of semantics 4, or a copy of one, has an empty row for the large result of each job that was amended after the grid
// had forgotten it. Those are derived again while the catalog serves. Until then it is not copied, and so no history is deleted.

// mendedKey names the row which says that a result whose row is empty is lost for good.
var mendedKey = runs.Key{Table: mendedTable}

const (
	// resultsAtOnce rows are read at a time. Each may have megabytes.
	resultsAtOnce = 8
	// One run of the grid serves jobs whose ends are up to nearEpochs apart.
	nearEpochs = 6000
	// donorFolder holds a copy from the archive while results are taken from it.
	donorFolder = "mended-catalog"
)

// mending is how far a store's results have been mended.
type mending struct {
	// tried says that no more of them can be had for now, and saved that the files have all that ever can.
	tried, saved bool
	failure      error
}

// mend works beside the catalog until it is done or the context ends. The goroutine of Run makes its changes.
func (c *Catalog) mend(ctx context.Context, table *runs.Table, changes chan<- func(*store)) {
	change := func(apply func(*store)) {
		select {
		case changes <- apply:
		case <-ctx.Done():
		}
	}
	rests := backoff.Waits[time.Duration]{First: retryAfter, Most: time.Minute}
	for rest := rests.First; ctx.Err() == nil; rest = rests.After(rest) {
		mended := map[uint64]bool{}
		found := func(job uint64, result *reprisev1.Payload) {
			mended[job] = true
			change(func(s *store) { s.restoreResult(job, result) })
		}
		erased, err := erasedIn(ctx, table)
		if err == nil {
			err = c.deriveResults(ctx, &view{store: &store{Table: table}}, erased, found)
		}
		if err == nil {
			err = c.copyResults(ctx, slices.DeleteFunc(erased, func(job *reprisev1.Job) bool { return mended[job.Id] }), found)
		}
		change(func(s *store) {
			if s.mending = (mending{tried: err == nil || cluster.Damaged(err), failure: err}); err == nil {
				s.bulk[mendedKey], c.savedAt = []byte{1}, time.Time{}
			} else if errors.Is(err, runs.ErrDamaged) {
				c.abandon(err)
			}
		})
		if err == nil {
			return
		}
		history.Sleep(ctx, rest)
	}
}

// erasedIn returns the jobs whose results are empty in some files, in the order of their ends.
func erasedIn(ctx context.Context, table *runs.Table) (erased []*reprisev1.Job, _ error) {
	v := &view{store: &store{Table: table}}
	for from, more := (runs.Key{Table: resultsTable, ID: ^uint64(0)}), true; more && v.err == nil && ctx.Err() == nil; {
		var rows []runs.Row
		rows, v.err = table.Rows(from, resultsAtOnce)
		for _, row := range rows {
			if from.ID = row.ID - 1; len(row.Value) > 0 {
				continue
			} else if job := v.job(row.ID); job != nil {
				erased = append(erased, job)
			}
		}
		more = len(rows) == resultsAtOnce
	}
	slices.SortFunc(erased, func(a, b *reprisev1.Job) int { return cmp.Compare(a.EndEpoch, b.EndEpoch) })
	return erased, cmp.Or(v.err, ctx.Err())
}

// deriveResults passes over the jobs that have expired, and goes on after damage.
func (c *Catalog) deriveResults(ctx context.Context, saved *view, jobs []*reprisev1.Job, found func(job uint64, result *reprisev1.Payload)) (damage error) {
	for len(jobs) > 0 {
		head, err := c.src.Head(ctx)
		if err != nil {
			return err
		}
		count := 1
		if job := jobs[0]; model.Epoch(job.EndEpoch) > head.Horizon {
			for count < len(jobs) && jobs[count].EndEpoch <= jobs[count-1].EndEpoch+nearEpochs {
				count++
			}
			err = rederive.Results(ctx, c.src, jobs[:count], found)
		} else if err = c.deriveOld(ctx, saved, job, head.Horizon, found); errors.Is(err, history.ErrExpired) {
			err = nil
		}
		if jobs = jobs[count:]; err != nil && !cluster.Damaged(err) {
			return err
		}
		damage = cmp.Or(damage, err)
	}
	return damage
}

// deriveOld is for a job that ended by the horizon.
func (c *Catalog) deriveOld(ctx context.Context, saved *view, job *reprisev1.Job, horizon model.Epoch, found func(uint64, *reprisev1.Payload)) error {
	if job.Spec.GetArray() != nil {
		result, err := c.gather(ctx, saved, job)
		if err == nil {
			found(job.Id, result)
		}
		return err
	} else if grid.Expired(job, uint64(horizon)) || job.Unstarted {
		return nil
	}
	return rederive.LoggedResult(ctx, c.src, job, found)
}

// copyResults is for jobs that have expired. Another replica may have mended them first, and then its copy has them.
func (c *Catalog) copyResults(ctx context.Context, jobs []*reprisev1.Job, found func(uint64, *reprisev1.Payload)) (err error) {
	if len(jobs) == 0 || c.Copies == nil {
		return nil
	} else if lagging, can := c.src.(interface{ CatchUp(context.Context) }); can {
		lagging.CatchUp(ctx)
	}
	head, err := c.src.Head(ctx)
	if err := cmp.Or(err, c.fs.RemoveAll(donorFolder)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.fs.RemoveAll(donorFolder)) }()
	files := disk.Sub(c.fs, donorFolder)
	if err := adopt(ctx, files, c.src, c.Copies, math.MaxUint64, head.Sealed); err != nil {
		return err
	}
	table, err := runs.Open(files, folder)
	if err != nil {
		return err
	}
	donor := &view{store: &store{Table: table}}
	for _, job := range jobs {
		key := runs.Key{Table: resultsTable, ID: job.Id}
		if row := donor.value(key); len(row) > 0 {
			if result := load[reprisev1.Payload](donor, key, row); donor.err == nil {
				found(job.Id, result)
			}
		}
	}
	return errors.Join(donor.err, table.Close())
}

// restoreResult has the job saved again too, which puts its result into the columns.
func (s *store) restoreResult(id uint64, result *reprisev1.Payload) {
	if job := s.stored(id); job != nil {
		s.keep(runs.Key{Table: resultsTable, ID: id}, model.Marshal(result))
		s.put(job)
	}
}

func (m mending) givenUp(accepted model.Epoch) bool {
	return accepted > 0 && cluster.Damaged(m.failure)
}

func (m mending) problem(accepted model.Epoch) error {
	if m.failure == nil || m.givenUp(accepted) {
		return nil
	}
	return fmt.Errorf("its catalog lacks some jobs' results, and cannot yet derive them again: %w", m.failure)
}
