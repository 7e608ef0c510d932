package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// catalogWait bounds the wait for the history to catch up with the grid.
	catalogWait = 10 * time.Second
	// recheckEvery bounds how long a missed push can hide a job's end.
	recheckEvery = 5 * time.Second
)

func final(job *reprisev1.Job) bool { return job.State >= reprisev1.JobState_JOB_STATE_SUCCEEDED }

// catalog asks the history what the grid, which gave that answer, has forgotten.
func (g *Gateway) catalog(ctx context.Context, query *journalpb.Query, present *journalpb.Answer) (*journalpb.Answer, error) {
	query = proto.CloneOf(query) // A grid that was asked too may still be reading it.
	query.Viewer, query.Projects = access.CallerOf(ctx).Viewer(), present.Projects
	answer, err := g.pastDoubt(ctx, func() (*journalpb.Answer, error) {
		return g.catalogFor(ctx, query, max(present.Epoch, g.known.doubts.endedBy.Load())) // A doubt may have ended since the grid answered.
	})
	g.markExpired(answer.GetJobs(), present.HorizonEpoch)
	markOmittedFaults(answer.GetJobs())
	return answer, err
}

// markOmittedFaults replaces each job that may lack some of its faults with a copy that says so.
func markOmittedFaults(jobs []*reprisev1.Job) {
	for i, job := range jobs {
		if grid.OmitsFaults(job) {
			jobs[i] = proto.CloneOf(job)
			jobs[i].FaultsOmitted = true
		}
	}
}

// catalogFor asks for the query's own viewer.
func (g *Gateway) catalogFor(ctx context.Context, query *journalpb.Query, atLeast uint64) (*journalpb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	return g.fetch(ctx, query, func() (*journalpb.Answer, error) { return g.history.Catalog(ctx, query, model.Epoch(atLeast)) })
}

// job returns a job's present state. Another's job is not found, just like one that does not exist.
func (g *Gateway) job(ctx context.Context, id uint64) (*reprisev1.Job, error) {
	if id == 0 {
		return nil, invalid("job is missing; `reprise jobs` lists the ids")
	}
	query := &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}
	answer, err := g.query(ctx, query)
	if err == nil && len(answer.Jobs) == 0 && id <= answer.LastJob {
		answer, err = g.catalog(ctx, query, answer)
	}
	if err != nil {
		return nil, err
	}
	if caller := access.CallerOf(ctx); caller.Job != 0 && !slices.ContainsFunc(answer.Jobs, caller.WorksWith) {
		return nil, access.RefuseToJob(fmt.Sprint("on job ", id))
	} else if len(answer.Jobs) == 0 {
		return nil, refuse(connect.CodeNotFound, "there is no job %d that %s may see; check `reprise jobs`, or ask its owner to share it", id, access.CallerOf(ctx).User)
	}
	g.relyOn(ctx, id, answer.Jobs[0].Owner)
	return withLendersMark(ctx, answer.Jobs[0], g.job)
}

// unlessLost refuses a job that was asked for by its id, and has come without its result.
func unlessLost(job *reprisev1.Job, err error) (*reprisev1.Job, error) {
	if err == nil && job.ResultOmitted {
		return nil, refuse(connect.CodeDataLoss, "the result of job %d is lost: an earlier release erased it when the job was tagged, shared or held, and the journal no longer gives it", job.Id)
	}
	return job, err
}

// GetJob returns a job, after waiting for its end if asked to.
func (g *Gateway) GetJob(ctx context.Context, r *connect.Request[reprisev1.GetJobRequest]) (*connect.Response[reprisev1.GetJobResponse], error) {
	deadline := time.Now().Add(min(time.Duration(r.Msg.WaitMs)*time.Millisecond, maxJobWait))
	pushed, stop := g.uplink.Jobs.Await(uplink.JobKey{ID: r.Msg.Job})
	defer stop()
	job, err := unlessLost(g.job(ctx, r.Msg.Job))
	for err == nil && !final(job) && time.Now().Before(deadline) {
		endTurn(ctx)
		select {
		case state := <-pushed:
			if state.Job.Revision == job.Revision {
				job = laterOf(job, state.Job)
			} else { // It may no longer be shared.
				job, err = g.job(ctx, r.Msg.Job)
			}
		case <-time.After(min(time.Until(deadline), recheckEvery)):
			job, err = g.job(ctx, r.Msg.Job)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	job, err = g.withArgs(ctx, job, err)
	if err == nil && r.Msg.CheckPace && !final(job) {
		job = proto.CloneOf(job)
		job.Behind = g.behind(ctx, job)
	}
	return respond(&reprisev1.GetJobResponse{Job: g.withNotices(ctx, g.showState(ctx, job))}, err)
}

// laterOf chooses between a job that was read as live and a pushed state of it. This node's feed may be behind the read, so only an end is surely later.
func laterOf(read, pushed *reprisev1.Job) *reprisev1.Job {
	if final(pushed) {
		return pushed
	}
	return read
}

// change applies a control input to a job that the caller controls, and returns the job afterwards.
func (g *Gateway) change(ctx context.Context, id uint64, control *journalpb.Control) (*reprisev1.Job, error) {
	if o, err := g.outline(ctx, id); err != nil {
		return nil, err
	} else if err := g.mustControl(ctx, id, o); err != nil {
		return nil, err
	}
	pushed, stop := g.uplink.Jobs.Await(uplink.JobKey{ID: id})
	defer stop()
	saved, err := g.saveControls(ctx, control)
	if err != nil {
		return nil, err
	}
	return g.effectsOf(saved).await(ctx, pushed, func(uplink.State) bool { return true },
		func(ctx context.Context) (*reprisev1.Job, error) { return g.job(ctx, id) })
}

// Cancel stops a job.
func (g *Gateway) Cancel(ctx context.Context, r *connect.Request[reprisev1.CancelRequest]) (*connect.Response[reprisev1.CancelResponse], error) {
	// Cancelling has its own allowance, so that it works for a researcher who has used up the rest.
	if err := g.door.spend(access.CallerOf(ctx), cancels, 1, 0); err != nil {
		return nil, err
	}
	job, err := g.change(ctx, r.Msg.Job, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: r.Msg.Job}})
	return respond(&reprisev1.CancelResponse{Job: cancelled(ctx, job)}, err)
}

// Finish lets a job drain and end.
func (g *Gateway) Finish(ctx context.Context, r *connect.Request[reprisev1.FinishRequest]) (*connect.Response[reprisev1.FinishResponse], error) {
	if err := g.door.spend(access.CallerOf(ctx), controls, 1, 0); err != nil {
		return nil, err
	}
	job, err := g.change(ctx, r.Msg.Job, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: r.Msg.Job}})
	return respond(&reprisev1.FinishResponse{Job: job}, err)
}
