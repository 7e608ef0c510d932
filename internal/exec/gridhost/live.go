package gridhost

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

// liveJobs counts what live jobs take in this node's memory, for admission.
type liveJobs struct {
	bytes  map[uint64]int64
	owners fair.Tally
}

func liveJobsOf(g *grid.Grid) liveJobs {
	l := liveJobs{bytes: map[uint64]int64{}}
	for page := (&reprisev1.ListJobsRequest{LiveOnly: true}); ; {
		jobs := g.Query(&journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: page}}).Jobs
		if len(jobs) == 0 {
			return l
		}
		l.note(g, jobs)
		page.Before = jobs[len(jobs)-1].Id
	}
}

// note takes jobs that have changed.
func (l *liveJobs) note(g *grid.Grid, jobs []*reprisev1.Job) {
	for _, job := range jobs {
		l.owners.Add(job.Owner, -l.bytes[job.Id])
		if job.State >= reprisev1.JobState_JOB_STATE_SUCCEEDED {
			delete(l.bytes, job.Id)
			continue
		}
		kept := job
		if g.Rules().DropsLargeArguments() {
			kept = grid.Abridge(job)
		}
		l.bytes[job.Id] = control.JobBytes(job.Spec) + 2*int64(grid.Bulk(kept))
		l.owners.Add(job.Owner, l.bytes[job.Id])
	}
}
