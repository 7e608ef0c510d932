package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// lenders returns the jobs that a catalog's live scripts continue, and may read. Each start of such a script reads its lender's log and files, so they stay though it has expired.
func (g *Gateway) lenders(ctx context.Context, catalog horizon.Ask) (map[uint64]bool, error) {
	return lendersIn(catalog, func(query *journalpb.Query) (*journalpb.Answer, error) { return g.uplink.Query(ctx, query) })
}

// lendersIn asks the present grid for researchers' projects.
func lendersIn(catalog, present horizon.Ask) (map[uint64]bool, error) {
	lenders := map[uint64]bool{}
	note := func(job *reprisev1.Job) error {
		if job.ArgsOmitted {
			whole, err := catalog(&journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}})
			if err != nil || len(whole.Jobs) == 0 {
				return err
			}
			job = whole.Jobs[0]
		}
		script := record.ManifestOf(job.Spec)
		if script == nil || script.Continues == 0 || lenders[script.Continues] {
			return nil
		}
		found, err := catalog(&journalpb.Query{Kind: &journalpb.Query_Job{Job: script.Continues}})
		if err != nil && !errors.Is(err, history.ErrDamaged) {
			return err
		}
		owner, err := present(&journalpb.Query{Viewer: job.Owner})
		for _, lender := range found.GetJobs() {
			if job.SubmittedBy.GetOperator() || grid.Visible(lender, job.Owner, job.Spec.Project) || grid.Visible(lender, job.Owner, owner.GetProjects()...) {
				lenders[lender.Id] = true
			}
		}
		return err
	}
	var failure error
	err := horizon.EachJob(catalog, &reprisev1.ListJobsRequest{LiveOnly: true, Limit: 1000}, func(job *reprisev1.Job) bool {
		failure = note(job)
		return failure == nil
	})
	return lenders, cmp.Or(err, failure)
}
