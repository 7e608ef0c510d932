package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	conditions "github.com/reprise-grid/reprise/internal/history/search"
)

// waitingAtOnce jobs are as many as the grid is asked about in one question.
const waitingAtOnce = 1000

// searchTime is how long one call searches for more jobs.
const searchTime = time.Second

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

// ListJobs returns a page of those of the caller's jobs that meet some conditions, newest first.
func (g *Gateway) ListJobs(ctx context.Context, r *connect.Request[reprisev1.ListJobsRequest]) (*connect.Response[reprisev1.ListJobsResponse], error) {
	if _, err := conditions.Parse(r.Msg.Where, time.Now()); err != nil {
		return nil, firstInvalid(err)
	}
	// Lists come from the catalog. The grid says only how current that must be, and which the caller's projects are.
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return nil, err
	}
	limit, response := page(r.Msg.Limit), &reprisev1.ListJobsResponse{NextBefore: r.Msg.Before, Settings: map[uint64]string{}, ScriptArgs: map[uint64]string{}}
	// The catalog searches in short turns.
	for began, more := time.Now(), true; more; {
		turn := proto.CloneOf(r.Msg)
		turn.Before, turn.Limit = response.NextBefore, limit-uint32(len(response.Jobs))
		answer, err := g.catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: turn}}, present)
		if err != nil {
			return nil, err
		}
		var full uint64
		response.Jobs, full = paged(append(response.Jobs, answer.Jobs...), limit)
		response.NextBefore = cmp.Or(full, answer.NextBefore)
		maps.Copy(response.Settings, answer.Settings)
		more = full == 0 && answer.NextBefore != 0 && time.Since(began) < searchTime && proto.Size(response) < responseBytes
	}
	for i := 0; i < len(response.Jobs) && r.Msg.Details; i++ {
		if args := conditions.ScriptArgs(response.Jobs[i]); args != "" {
			response.ScriptArgs[response.Jobs[i].Id] = args
		}
	}
	for i, job := range response.Jobs {
		if response.Jobs[i], err = withLendersMark(ctx, job, g.job); err != nil {
			return nil, err
		}
	}
	g.showStates(ctx, response.Jobs)
	return respond(response, g.addWaits(ctx, response.Jobs))
}

// addWaits fills in what running jobs wait for, which only the calendar knows.
func (g *Gateway) addWaits(ctx context.Context, jobs []*reprisev1.Job) error {
	var ids []uint64
	running := map[uint64]*reprisev1.Job{}
	for _, job := range slices.Backward(jobs) {
		if job.State == reprisev1.JobState_JOB_STATE_RUNNING && (job.ShownState == "" || job.Unstarted) {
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
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return nil, err
	}
	answer, err := g.catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Faults{Faults: r.Msg}}, present)
	faults, next := paged(answer.GetFaults(), r.Msg.Limit)
	if r.Msg.Fault != 0 {
		next = 0
	}
	if access.CallerOf(ctx).Job != 0 && err == nil {
		faults, err = g.withOwnDetails(ctx, faults)
	}
	return respond(&reprisev1.ListFaultsResponse{Faults: faults, NextBefore: next}, err)
}

// withOwnDetails keeps from a script the errors of jobs that are only shared with its owner.
func (g *Gateway) withOwnDetails(ctx context.Context, faults []*reprisev1.Fault) ([]*reprisev1.Fault, error) {
	faults = slices.Clone(faults)
	for i, fault := range faults {
		if fault.Detail == "" || len(fault.Devices) > 0 || len(fault.Affected) == 0 {
			continue
		} else if origin, err := g.outline(access.SeeingAll(ctx), fault.Affected[0].Job); err != nil {
			return nil, err
		} else if origin.owner != access.CallerOf(ctx).User {
			faults[i] = proto.CloneOf(fault)
			faults[i].Detail = ""
		}
	}
	return faults, nil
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
	// The caller may see the job, although a catalog that has come only this far may not know that.
	past, err := g.catalogFor(ctx, &journalpb.Query{Viewer: job.Owner, Kind: &journalpb.Query_Job{Job: job.Id}}, max(job.StartEpoch, g.uplink.Jobs.Epoch()))
	if err != nil || len(past.Jobs) == 0 {
		return nil, cmp.Or(err, refuse(connect.CodeUnavailable, "the catalog does not show job %d yet", job.Id))
	}
	job = proto.CloneOf(job)
	job.Spec.ArgsJson, job.ArgsOmitted = past.Jobs[0].Spec.ArgsJson, past.Jobs[0].ArgsOmitted
	return job, nil
}
