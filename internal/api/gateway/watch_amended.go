package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A job can be amended at any age, and an old one's state is in the catalog alone. This file tells watchers of that.

// sendAmended sends the ended jobs that an update has changed, but whose states it lacks.
func (g *Gateway) sendAmended(ctx context.Context, stream *jobStream, update *meshpb.GridUpdate, oldEpoch uint64) error {
	if len(update.Amended) == 0 {
		return nil
	}
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	told := map[uint64]bool{}
	for _, job := range update.Jobs {
		told[job.Id] = true
	}
	send := func(query *journalpb.Query) (next uint64, _ error) {
		answer, err := g.catalog(ctx, query, present)
		if err != nil {
			return 0, err
		}
		next = answer.NextBefore
		var jobs []*reprisev1.Job
		for _, job := range answer.Jobs {
			if next = job.Id; final(job) && job.EndEpoch <= update.Epoch && !told[job.Id] {
				jobs, told[job.Id] = append(jobs, grid.Abridge(job)), true
			}
		}
		return next, sendJobs(stream, jobs, oldEpoch, oldEpoch)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(update.Amended))) {
		_, err := send(&journalpb.Query{Kind: &journalpb.Query_Job{Job: id}})
		for before, more := uint64(0), true; more && err == nil; more = before != 0 {
			members := jobsBefore(before, resyncPage)
			members.GetJobs().Where = []string{fmt.Sprint("parent = ", id)}
			before, err = send(members)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// amendedAfter returns a test of whether a job may have been amended after one epoch and through another, which is known by the first test.
func (g *Gateway) amendedAfter(ctx context.Context, after uint64, through *uint64) func(*reprisev1.Job) bool {
	journaled := sync.OnceValues(func() (map[uint64]bool, error) {
		ctx, cancel := context.WithTimeout(ctx, dateWait)
		defer cancel()
		ids := map[uint64]bool{}
		return ids, g.history.Tape(ctx, model.Grid, model.Epoch(after+1), model.Epoch(*through), func(inputs []byte) error {
			for in := range model.Inputs(inputs) {
				var control journalpb.Control
				if in.Kind == model.KindControl && proto.Unmarshal(in.Body, &control) == nil && control.GetAmendment().GetJob() != 0 {
					ids[control.GetAmendment().Job] = true
				}
			}
			return nil
		})
	})
	return func(job *reprisev1.Job) bool {
		if job.Revision == 0 {
			return false
		}
		ids, err := journaled()
		return err != nil || ids[job.Id] || ids[job.Parent] // A state may be reported twice, but not left out.
	}
}
