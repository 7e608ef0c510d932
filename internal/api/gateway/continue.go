package gateway

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// Continue starts a job that takes another's recorded outcomes as far as they match, and then books real time.
func (g *Gateway) Continue(ctx context.Context, r *connect.Request[reprisev1.ContinueRequest], stream *connect.ServerStream[reprisev1.ContinueResponse]) error {
	recorder, program, err := g.prepareRerun(ctx, cmp.Or(r.Msg.Rerun, new(reprisev1.RerunRequest)))
	if err != nil {
		return err
	}
	owner := access.CallerOf(ctx).User
	if recorder.Through, err = g.lastBorrowable(ctx, recorder.job, owner, r.Msg.RequestId); err != nil {
		return err
	}
	var loan *rerun.Loan
	progress := func() *reprisev1.ContinueResponse {
		return &reprisev1.ContinueResponse{Progress: recorder.progress.Load()}
	}
	err = runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.ContinueResponse, error) {
		result, err := recorder.rerun(ctx, program)
		loan = result.Loan()
		return progress(), err
	})
	if err != nil {
		return err
	} else if recorder.RunsFreely() {
		return refuse(connect.CodeFailedPrecondition, "job %d took results from a free-running device, and only the outcomes of commands can be borrowed", recorder.job.Id)
	}
	spec := continuation(recorder.job, program, owner)
	if spec.Project, err = g.ifChargeable(ctx, owner, spec.Project); err != nil {
		return err
	}
	if spec.ContinuesThrough = uint64(recorder.Through); loan.PartBytes > 0 {
		loanMiB := uint32(loan.PartBytes>>20 + 1)
		if spec.MemoryMib = cmp.Or(spec.MemoryMib, cell.DefaultMemoryMiB) + loanMiB; spec.MemoryMib > g.largestPartMiB {
			return refuse(connect.CodeFailedPrecondition,
				"with %d MiB of borrowed outcomes the job needs %d MiB, and this cluster's workers can give one part %d; ask for a higher node_memory_mib",
				loanMiB, spec.MemoryMib, g.largestPartMiB)
		}
	}
	submission := &reprisev1.SubmitRequest{RequestId: r.Msg.RequestId, Filename: program.Filename, Source: program.Source, Spec: spec}
	submitted, err := g.submit(ctx, submission, r.Header().Get(NewSinceHeader), func(s *journalpb.Submit) { s.Loan = loan.Submitted })
	if err != nil {
		return err
	}
	job := submitted.Msg.Job
	if job.State == reprisev1.JobState_JOB_STATE_RUNNING {
		if err := g.sendInstalments(ctx, job, loan, func() error { return stream.Send(progress()) }); err != nil {
			return err
		}
	}
	return stream.Send(&reprisev1.ContinueResponse{Continuation: &reprisev1.Continuation{Job: job, Borrowable: uint32(loan.Outcomes)}})
}

// lastBorrowable returns the epoch through which a job is read, or 0 for its end. A retry
// reads as far as the first attempt did, since it may have to send the rest of that loan.
func (g *Gateway) lastBorrowable(ctx context.Context, job *reprisev1.Job, owner, requestID string) (model.Epoch, error) {
	if requestID != "" {
		earlier, err := g.admitted(ctx, &journalpb.Submit{Owner: owner, RequestId: requestID})
		if err == nil && earlier == nil { // The grid forgets request ids after a while.
			earlier, err = g.earlierJob(ctx, &journalpb.Submit{Owner: owner, RequestId: requestID}, "")
		}
		if err != nil || earlier.GetSpec().GetContinues() == job.Id {
			return model.Epoch(earlier.GetSpec().GetContinuesThrough()), err
		}
	}
	if job.EndEpoch != 0 {
		return 0, nil
	}
	src := g.historyOf(job)
	if _, err := src.Await(ctx, model.Epoch(job.StartEpoch)); err != nil {
		return 0, err
	}
	head, err := src.Head(ctx)
	return head.Chained, err
}

// sendInstalments saves the rest of a loan. Lanes drop those that an earlier attempt has saved.
func (g *Gateway) sendInstalments(ctx context.Context, job *reprisev1.Job, loan *rerun.Loan, showLife func() error) error {
	shown := time.Now()
	for batch := range loan.Instalments(model.JobID(job.Id), int(job.Lanes), model.Epoch(job.StartEpoch)) {
		for saved := false; !saved; {
			switch err := g.saveWhole(ctx, batch); {
			case err == nil, errors.As(err, new(*producer.ForgottenError)): // The part has waited for none for so long that it has all, or has failed.
				saved = true
			case errors.Is(err, producer.ErrBusy):
				history.Sleep(ctx, busyHint)
			default:
				return err
			}
			if time.Since(shown) > progressEvery {
				if err := showLife(); err != nil {
					return err
				}
				shown = time.Now()
			}
		}
	}
	return nil
}

// saveWhole goes on if the caller leaves once it has begun, since that would start only some of a job's parts.
func (g *Gateway) saveWhole(ctx context.Context, batch []*model.Input) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var all pieces
	for _, in := range batch {
		all.add(in)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	_, err := g.save(ctx, all)
	return err
}

// continuation returns the spec of a job that continues another. It does not take over that job's service or its readers.
func continuation(job *reprisev1.Job, program rerun.Program, owner string) *reprisev1.JobSpec {
	old := job.GetSpec()
	spec := &reprisev1.JobSpec{
		Name: strings.TrimSuffix(program.Filename, path.Ext(program.Filename)), Continues: job.Id,
		ArgsJson: withResultsLast(job, program.ArgsJSON), Seed: cmp.Or(old.GetSeed(), job.Id), Parts: old.GetParts(), OnFault: old.GetOnFault(),
		Links: old.GetLinks(), Millicores: old.GetMillicores(), MemoryMib: old.GetMemoryMib(), NoFreedTime: old.GetNoFreedTime(),
		Tags: old.GetTags(), Hold: old.GetHold(),
	}
	if owner == job.Owner {
		spec.Project, spec.Group = old.GetProject(), old.GetGroup()
	}
	return spec
}

// ifChargeable returns a project's name while it has a quota that a researcher may use. Otherwise it is empty, so the grid chooses.
func (g *Gateway) ifChargeable(ctx context.Context, researcher, project string) (string, error) {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Viewer: researcher, Kind: &journalpb.Query_Usage{Usage: true}})
	if !slices.ContainsFunc(answer.GetUsage(), func(u *journalpb.Usage) bool { return u.Quota.GetProject() == project }) {
		return "", err
	}
	return project, nil
}
