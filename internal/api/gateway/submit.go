package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// Submit compiles a program and returns its job, admitted or refused.
func (g *Gateway) Submit(ctx context.Context, r *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	if r.Msg.GetSpec().GetContinues() != 0 || r.Msg.GetSpec().GetContinuesThrough() != 0 {
		return nil, invalid("continues cannot be set in a submission; call Continue, or use `reprise rerun --continue`")
	} else if r.Msg.GetSpec().GetHosting().GetHelps() != 0 {
		return nil, invalid("helps cannot be set in a submission; call StartHelper, or use reprise.map")
	} else if r.Msg.GetSpec().GetArray().GetRetryOf() != 0 {
		return nil, invalid("retry_of cannot be set in a submission; call RetryArray, or use `reprise retry`")
	}
	return g.submit(ctx, r.Msg, r.Header().Get(NewSinceHeader), nil)
}

// submit lets amend, unless that is nil, add what no caller may.
func (g *Gateway) submit(ctx context.Context, req *reprisev1.SubmitRequest, newSince string, amend func(*journalpb.Submit)) (*connect.Response[reprisev1.SubmitResponse], error) {
	if req.RequestId == "" {
		_, now := g.uplink.Jobs.Seal()
		req.RequestId, newSince = rand.Text(), fmt.Sprint(now)
	}
	req.Filename = cmp.Or(req.Filename, "main.star")
	req.Spec = cmp.Or(req.Spec, &reprisev1.JobSpec{})
	req.Spec.ArgsJson = strings.TrimPrefix(req.Spec.ArgsJson, "\uFEFF")
	takenBytes, err := g.takenBytes(ctx, req.Spec)
	if err != nil {
		return nil, err
	} else if err := cmp.Or(checkKnownFields(req.Spec), checkSubmission(req, takenBytes), checkHosting(req.Spec)); err != nil {
		return nil, err
	}
	if most := g.largestPartMiB; req.Spec.MemoryMib > most {
		return nil, invalid("memory_mib is %d, and this cluster's workers can give one part %d; use more parts, or ask for a higher node_memory_mib",
			req.Spec.MemoryMib, most)
	}
	plan, err := g.planFor(req)
	if err != nil {
		return nil, err
	}
	unusable := g.addGiven(ctx, plan, req.Spec.After) // That does not concern a retry.
	submit := &journalpb.Submit{Owner: access.CallerOf(ctx).User, RequestId: req.RequestId, Spec: req.Spec, Plan: plan}
	if amend != nil {
		amend(submit)
	}
	if err := g.nameSources(ctx, submit); err != nil {
		return nil, err
	}
	refusal := g.door.mayStart(access.CallerOf(ctx))
	if refusal == nil {
		refusal = g.door.spend(access.CallerOf(ctx), controls, 1, proto.Size(req)-len(req.ItemsJson)+proto.Size(submit.Loan)+proto.Size(plan))
	}
	var job *reprisev1.Job
	if refusal != nil { // Nothing more is spent on it, unless it is a repeat.
		if job, err = g.earlierJob(ctx, submit, newSince); job == nil && err == nil {
			job, err = g.unlessAccepted(ctx, submit, refusal)
		}
		if err != nil {
			return nil, err
		}
	}
	inForce := g.Rules()
	p, err := g.programs.compile(ctx, inForce, req.Filename, req.Source)
	if err != nil {
		return nil, err
	}
	submit.ProgramHash, submit.Program = p.hash, p.code
	if err := firstInvalid(atMost("the size of the compiled program with its spec", proto.Size(submit), grid.MaxSubmit)); err != nil {
		return nil, err
	}
	if job == nil {
		job, err = g.earlierJob(ctx, submit, newSince)
	}
	if job == nil && err == nil {
		if refusal := cmp.Or(unusable, g.logins.checkSubmission(ctx, req.Spec)); refusal != nil {
			job, err = g.unlessAccepted(ctx, submit, refusal)
		}
	}
	if job == nil && err == nil {
		job, err = g.admitOnce(ctx, submit, p)
	} else if job.GetResultOmitted() {
		job, err = unlessLost(g.job(ctx, job.Id))
	}
	if job, err = g.withArgs(ctx, job, err); err == nil {
		compiledUnder, sameProgram := inForce, bytes.Equal(job.ProgramHash, p.hash)
		if !sameProgram {
			compiledUnder, sameProgram = g.programs.rulesOf(ctx, req.Filename, req.Source, job.ProgramHash)
		}
		if record.IsRepeatOf(req, job.Spec) { // Its program is the client's own, and no part of what the user asks.
			submit, sameProgram = proto.CloneOf(submit), true
			submit.Spec.ArgsJson = job.Spec.ArgsJson
		}
		err = sameSubmission(submit, job, compiledUnder, sameProgram)
	}
	if err == nil && plan != nil && job.Spec.GetHold() && req.Spec.Hold { // The repeat of an array's retry asks for none once that array is released.
		err = g.holdEarlier(ctx, job)
	}
	if err != nil {
		return nil, err
	}
	g.known.note(job)
	return respond(&reprisev1.SubmitResponse{Job: g.markStarting(ctx, job)[0]}, nil)
}

// admitOnce sends the program along only if the grid may lack it.
func (g *Gateway) admitOnce(ctx context.Context, submit *journalpb.Submit, p *program) (*reprisev1.Job, error) {
	// Without a limit on this wait, a burst at a node with no majority would fail one by one.
	turn, cancel := context.WithTimeout(ctx, 4*pushWait)
	defer cancel()
	giveWay := func() {}
	if !p.held() && !p.unkept.Load() && p.pioneer.Acquire(turn, 1) == nil {
		giveWay = sync.OnceFunc(func() { p.pioneer.Release(1) })
		defer giveWay()
	}
	var job *reprisev1.Job
	var err error
	if p.held() && submit.Plan == nil { // A plan may start no job, so only its submission shows its program.
		giveWay()
		submit.Program = nil
		job, err = g.admit(ctx, submit)
		submit.Program = p.code
		if job == nil && err == nil {
			p.unkept.Store(true)
		}
	}
	if job == nil && err == nil {
		job, err = g.admit(ctx, submit)
	}
	if err != nil {
		return nil, err
	} else if job == nil {
		return nil, refuse(connect.CodeUnavailable, "the submission was saved, but its job cannot be found; retry with the same request_id")
	}
	// A retry can return an old job, which says nothing of what the grid holds now.
	if job.State == reprisev1.JobState_JOB_STATE_RUNNING && bytes.Equal(job.ProgramHash, p.hash) {
		p.admitted.Store(new(time.Now()))
	}
	return job, nil
}

// admit saves a submission and returns its job, or nil if the grid lacks the program.
func (g *Gateway) admit(ctx context.Context, submit *journalpb.Submit) (*reprisev1.Job, error) {
	pushed, stop := g.uplink.Jobs.Await(uplink.JobKey{Owner: submit.Owner, Request: submit.RequestId})
	defer stop()
	saved, err := g.saveControls(ctx, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}})
	if errors.Is(err, producer.ErrBusy) { // A busy lane cannot tell a new submission from the retry of one that was admitted long ago.
		return g.unlessAccepted(ctx, submit, g.door.heedForStarts(access.CallerOf(ctx), err))
	} else if err != nil {
		return nil, err
	}
	return g.effectsOf(saved).await(ctx, pushed, func(s uplink.State) bool { return s.Job.Reason != reprisev1.Reason_REASON_UNKNOWN_PROGRAM },
		func(ctx context.Context) (*reprisev1.Job, error) { return g.admitted(ctx, submit) })
}

// admitted asks the grid for a submission's job, and returns nil if it has none.
func (g *Gateway) admitted(ctx context.Context, submit *journalpb.Submit) (*reprisev1.Job, error) {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Viewer: submit.Owner, Kind: &journalpb.Query_RequestId{RequestId: submit.RequestId}})
	if err != nil || len(answer.Jobs) == 0 {
		return nil, err
	}
	switch job := answer.Jobs[0]; {
	case job.Reason == reprisev1.Reason_REASON_UNKNOWN_PROGRAM:
		return nil, nil
	case job.State == reprisev1.JobState_JOB_STATE_UNSPECIFIED:
		// The grid remembers only its id.
		return g.job(ctx, job.Id)
	default:
		return job, nil
	}
}
