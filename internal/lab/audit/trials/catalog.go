package trials

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// Catalog is one node's memory of jobs, which clients reach only once the grid has forgotten them.
type Catalog interface {
	Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error)
}

// Catalogs demands that each describes every ended job as the API does, whatever the faults did to its files.
func Catalogs(ctx context.Context, r *trace.Recorder, api *client.Client, catalogs []Catalog) {
	wrong := make([][]uint64, len(catalogs))
	for _, submitted := range r.Trace().Jobs {
		want, err := api.Job(ctx, submitted.ID)
		if err != nil {
			r.Must(trace.Answers, fmt.Sprintf("asking for job %d", submitted.ID), err)
			break
		} else if !client.Final(want.State) {
			continue // The judge reports a job that never ended.
		}
		for i, catalog := range catalogs {
			answer, err := catalog.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: submitted.ID}}, model.Epoch(r.Trace().LastEpoch))
			if jobs := answer.GetJobs(); err != nil {
				r.Must(trace.Answers, fmt.Sprintf("asking the catalog of node %d for job %d", i+1, submitted.ID), err)
			} else if len(jobs) != 1 || jobs[0].Id != submitted.ID || !sameEnd(jobs[0], want) {
				wrong[i] = append(wrong[i], submitted.ID)
			}
		}
	}
	for i := range catalogs {
		r.Try(trace.Answers, fmt.Sprintf("the jobs that the catalog of node %d has wrong", i+1), []uint64{}, wrong[i])
	}
}

func sameEnd(a, b *reprisev1.Job) bool {
	return a.State == b.State && a.EndEpoch == b.EndEpoch && a.Owner == b.Owner && proto.Equal(a.Spec, b.Spec)
}
