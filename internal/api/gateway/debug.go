package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/debugger"
)

func (g *Gateway) debugger() *debugger.Session {
	return debugger.NewSession(g.history, g.records.logs, func(ctx context.Context, id uint64) (*reprisev1.Job, error) {
		job, err := unlessExpired(g.wholeJob(ctx, id))
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil, nil
		}
		return job, public(ctx, err)
	})
}

// Inspect shows a job's processes at a past moment.
func (g *Gateway) Inspect(ctx context.Context, r *connect.Request[reprisev1.InspectRequest], stream *connect.ServerStream[reprisev1.InspectResponse]) error {
	job, err := unlessExpired(g.job(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	session := g.debugger()
	progress := func() *reprisev1.InspectResponse { return &reprisev1.InspectResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.InspectResponse, error) {
		inspection, err := session.Inspect(ctx, job, r.Msg)
		return &reprisev1.InspectResponse{Inspection: inspection}, err
	})
}

// Why follows a record back to its cause, through the jobs that the caller may see.
func (g *Gateway) Why(ctx context.Context, r *connect.Request[reprisev1.WhyRequest], stream *connect.ServerStream[reprisev1.WhyResponse]) error {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	devices, err := g.ListDevices(ctx, connect.NewRequest(new(reprisev1.ListDevicesRequest)))
	if err != nil {
		return err
	}
	session := g.debugger()
	session.Devices = devices.Msg.Devices
	progress := func() *reprisev1.WhyResponse { return &reprisev1.WhyResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.WhyResponse, error) {
		explanation, err := session.Why(ctx, g.showState(ctx, job), r.Msg)
		return &reprisev1.WhyResponse{Explanation: explanation}, err
	})
}

// Diff compares two jobs.
func (g *Gateway) Diff(ctx context.Context, r *connect.Request[reprisev1.DiffRequest], stream *connect.ServerStream[reprisev1.DiffResponse]) error {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	other, err := unlessExpired(g.wholeJob(ctx, r.Msg.OtherJob))
	if err != nil {
		return err
	}
	session := g.debugger()
	progress := func() *reprisev1.DiffResponse { return &reprisev1.DiffResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.DiffResponse, error) {
		comparison, err := session.Diff(ctx, job, other, r.Msg)
		return &reprisev1.DiffResponse{Comparison: comparison}, err
	})
}

// WhatIf replays the grid without a fault whose scope holds a job of the caller's.
func (g *Gateway) WhatIf(ctx context.Context, r *connect.Request[reprisev1.WhatIfRequest], stream *connect.ServerStream[reprisev1.WhatIfResponse]) error {
	if r.Msg.Fault == 0 {
		return invalid("fault is missing; `reprise faults` lists the ids")
	}
	listed, err := g.ListFaults(ctx, connect.NewRequest(&reprisev1.ListFaultsRequest{Fault: r.Msg.Fault}))
	if err != nil {
		return err
	} else if len(listed.Msg.Faults) == 0 {
		return refuse(connect.CodeNotFound, "there is no fault %d that %s may see; `reprise faults` lists them", r.Msg.Fault, access.CallerOf(ctx).User)
	}
	session := g.debugger()
	progress := func() *reprisev1.WhatIfResponse { return &reprisev1.WhatIfResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.whatIfs, stream, progress, func(ctx context.Context) (*reprisev1.WhatIfResponse, error) {
		counterfactual, err := session.WhatIf(ctx, listed.Msg.Faults[0], model.Epoch(r.Msg.ThroughEpoch), access.CallerOf(ctx).Viewer(), int(spareCores()))
		return &reprisev1.WhatIfResponse{Counterfactual: counterfactual}, err
	})
}
