package catalog

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

// The first two releases derived a catalog from whatever archive was mounted. One that took another cluster's history, and then went on
// with its own, ends at a seal of this history. It begins with jobs that were submitted at times when this history had other seals.

var errForeign = fmt.Errorf("%w: its oldest jobs are another cluster's", runs.ErrDamaged)

// checkedJobs are more than one, since a job of this history may have replaced the other's with its id.
const checkedJobs = 16

// oldestJobs returns a few of them that started in the epoch of their submission, and are from before jobs had authors.
func (s *store) oldestJobs() (jobs []*reprisev1.Job) {
	v, seen := &view{store: s}, 0
	for before := uint64(checkedJobs); before != 0 && seen == 0 && v.err == nil; before <<= 4 {
		for id, row := range v.descending(jobsTable, nil, before) {
			job := load[reprisev1.Job](v, runs.Key{Table: jobsTable, ID: id}, row)
			if job.GetSubmittedAt() != nil && job.SubmittedBy == nil && job.Parent == 0 && len(job.Spec.GetAfter()) == 0 {
				jobs = append(jobs, job)
			}
			if seen++; seen == checkedJobs {
				break
			}
		}
	}
	return jobs
}

// isForeign reports whether the history contradicts a job. Epochs that cannot be read now show nothing, and could not be derived again.
func (c *Catalog) isForeign(ctx context.Context, jobs []*reprisev1.Job) bool {
	timed, can := c.src.(timedSource)
	for i := 0; can && i < len(jobs); i++ {
		epoch := model.Epoch(jobs[i].StartEpoch)
		if times, err := timed.Times(ctx, epoch, epoch); err != nil || len(times) != 1 {
			return false
		} else if times[0] != model.Time(jobs[i].SubmittedAt.AsTime().UnixNano()) {
			return true
		}
	}
	return false
}
