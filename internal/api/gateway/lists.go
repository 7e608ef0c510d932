package gateway

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// waitingAtOnce jobs are as many as the grid is asked about in one question.
const waitingAtOnce = 1000

// listed answers from the catalog. The grid says only how current that must be.
func (g *Gateway) listed(ctx context.Context, query *journalpb.Query) (*journalpb.Answer, error) {
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return nil, err
	}
	return g.catalog(ctx, query, present)
}

// paged returns a page, and if it is full, where the next begins.
func paged[T interface {
	proto.Message
	GetId() uint64
}](items []T, limit uint32) (_ []T, next uint64) {
	var page grid.Page[T]
	for _, item := range items {
		if !page.Add(item, limit) {
			return page.Items, item.GetId()
		}
	}
	return page.Items, 0
}

// ListJobs returns a page of the caller's jobs, newest first.
func (g *Gateway) ListJobs(ctx context.Context, r *connect.Request[reprisev1.ListJobsRequest]) (*connect.Response[reprisev1.ListJobsResponse], error) {
	r.Msg.Limit = page(r.Msg.Limit)
	answer, err := g.listed(ctx, &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: r.Msg}})
	if err != nil {
		return nil, err
	}
	for i, job := range answer.Jobs {
		answer.Jobs[i] = grid.Abridge(job)
	}
	g.showStates(ctx, answer.Jobs)
	jobs, next := paged(answer.Jobs, r.Msg.Limit)
	return respond(&reprisev1.ListJobsResponse{Jobs: jobs, NextBefore: next}, g.addWaits(ctx, jobs))
}

// addWaits fills in what running jobs wait for, which only the calendar knows.
func (g *Gateway) addWaits(ctx context.Context, jobs []*reprisev1.Job) error {
	var ids []uint64
	running := map[uint64]*reprisev1.Job{}
	for _, job := range slices.Backward(jobs) {
		if job.State == reprisev1.JobState_JOB_STATE_RUNNING && job.ShownState == "" {
			ids, running[job.Id] = append(ids, job.Id), job
		}
	}
	for some := range slices.Chunk(ids, waitingAtOnce) {
		answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_WaitingAmong{WaitingAmong: &journalpb.JobList{Jobs: some}}})
		if err != nil {
			return err
		}
		for _, waiting := range answer.Jobs {
			running[waiting.Id].WaitingFor, running[waiting.Id].Queue = waiting.WaitingFor, waiting.Queue
		}
	}
	return nil
}

// ListFaults returns a page of faults, newest first. A researcher sees only their own part of each.
func (g *Gateway) ListFaults(ctx context.Context, r *connect.Request[reprisev1.ListFaultsRequest]) (*connect.Response[reprisev1.ListFaultsResponse], error) {
	r.Msg.Limit = page(r.Msg.Limit)
	if r.Msg.Job != 0 {
		if _, err := g.outline(ctx, r.Msg.Job); err != nil {
			return nil, err
		}
	}
	answer, err := g.listed(ctx, &journalpb.Query{Kind: &journalpb.Query_Faults{Faults: r.Msg}})
	faults, next := paged(answer.GetFaults(), r.Msg.Limit)
	if r.Msg.Fault != 0 {
		next = 0
	}
	return respond(&reprisev1.ListFaultsResponse{Faults: faults, NextBefore: next}, err)
}

// wholeJob returns a job with its arguments.
func (g *Gateway) wholeJob(ctx context.Context, id uint64) (*reprisev1.Job, error) {
	job, err := g.job(ctx, id)
	return g.withArgs(ctx, job, err)
}

// withArgs adds the arguments that the grid has let go of.
func (g *Gateway) withArgs(ctx context.Context, job *reprisev1.Job, err error) (*reprisev1.Job, error) {
	if err != nil || !job.ArgsOmitted {
		return job, err
	}
	past, err := g.catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}}, &journalpb.Answer{Epoch: max(job.StartEpoch, g.uplink.Jobs.Epoch())})
	if err != nil || len(past.Jobs) == 0 {
		return nil, cmp.Or(err, refuse(connect.CodeUnavailable, "the catalog does not show job %d yet", job.Id))
	}
	job = proto.CloneOf(job)
	job.Spec.ArgsJson, job.ArgsOmitted = past.Jobs[0].Spec.ArgsJson, past.Jobs[0].ArgsOmitted
	return job, nil
}
