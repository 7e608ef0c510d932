package horizon

import (
	"cmp"
	"errors"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// Expired reports whether a job has expired by the journal's horizon or by a record, which may be nil.
// The record says more after a rewind, which gives up moves and the ends of holds, but brings back nothing that was deleted.
func Expired(job *reprisev1.Job, journaled uint64, record *historypb.Horizon) bool {
	if len(archive.KeptJob(record, job.Id).GetCells()) == 0 {
		journaled = max(journaled, record.GetEpoch())
	}
	return grid.Expired(job, journaled) || deleted(job, record)
}

func deleted(job *reprisev1.Job, record *historypb.Horizon) bool {
	return job.EndEpoch != 0 && job.EndEpoch <= record.GetEpoch() && archive.KeptJob(record, job.Id) == nil
}

// Lenders returns the jobs that a catalog's live scripts continue, and may read. Each start of such a script reads its lender's log and files, so they stay though it has expired.
func Lenders(ask func(*journalpb.Query) (*journalpb.Answer, error)) (map[uint64]bool, error) {
	lenders := map[uint64]bool{}
	var failure error
	err := eachJob(ask, &reprisev1.ListJobsRequest{LiveOnly: true, Limit: 1000}, func(job *reprisev1.Job) bool {
		jobs := []*reprisev1.Job{job}
		if job.ArgsOmitted {
			var answer *journalpb.Answer
			answer, failure = ask(&journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}})
			jobs = answer.GetJobs()
		}
		for _, job := range jobs {
			script := gjson.Get(job.Spec.GetArgsJson(), "script")
			if id := script.Get("continues").Uint(); id != 0 && script.Get("main").Exists() && !lenders[id] {
				answer, err := ask(&journalpb.Query{Kind: &journalpb.Query_Job{Job: id}})
				if !errors.Is(err, history.ErrDamaged) {
					failure = err
				}
				for _, lender := range answer.GetJobs() {
					if job.SubmittedBy.GetOperator() || grid.Visible(lender, job.Owner, job.Spec.Project) {
						lenders[lender.Id] = true
					}
				}
			}
		}
		return failure == nil
	})
	return lenders, cmp.Or(err, failure)
}
