package gateway

import (
	"cmp"
	"context"
	"path"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// maxLoanBytes leaves room in a submission for a program and its arguments.
const maxLoanBytes = grid.MaxSubmit - 1<<20

// Continue starts a job that takes another's recorded outcomes as far as they match, and then books real time.
func (g *Gateway) Continue(ctx context.Context, r *connect.Request[reprisev1.ContinueRequest], stream *connect.ServerStream[reprisev1.ContinueResponse]) error {
	inForce, err := rules.For(g.uplink.Topology().Semantics)
	if err != nil {
		return err
	} else if !inForce.BorrowsOutcomes() {
		return refuse(connect.CodeFailedPrecondition, "a job can continue another only under semantics 2; ask an operator to finish the upgrade")
	}
	recorder, program, err := g.prepareRerun(ctx, cmp.Or(r.Msg.Rerun, new(reprisev1.RerunRequest)))
	if err != nil {
		return err
	}
	program.Rules = &inForce
	var result rerun.Result
	progress := func() *reprisev1.ContinueResponse {
		return &reprisev1.ContinueResponse{Progress: recorder.progress.Load()}
	}
	err = runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (_ *reprisev1.ContinueResponse, err error) {
		result, err = recorder.rerun(ctx, program)
		return progress(), err
	})
	if err != nil {
		return err
	}
	loan := result.Loan()
	switch size := proto.Size(loan); {
	case recorder.RunsFreely():
		return refuse(connect.CodeFailedPrecondition, "job %d took results from a free-running device, and only the outcomes of commands can be borrowed", recorder.job.Id)
	case size > maxLoanBytes:
		return refuse(connect.CodeFailedPrecondition, "the %d outcomes that match take %d bytes, and a job can borrow %d; rerun without continuing, or submit afresh",
			len(loan.Outcomes), size, maxLoanBytes)
	}
	submission := &reprisev1.SubmitRequest{
		RequestId: r.Msg.RequestId, Filename: program.Filename, Source: program.Source,
		Spec: continuation(recorder.job, program, access.CallerOf(ctx).User),
	}
	submitted, err := g.submit(ctx, submission, r.Header().Get(NewSinceHeader), loan)
	if err != nil {
		return err
	}
	return stream.Send(&reprisev1.ContinueResponse{Continuation: &reprisev1.Continuation{Job: submitted.Msg.Job, Borrowable: uint32(len(loan.Outcomes))}})
}

// continuation returns the spec of a job that continues another. It does not take over that job's service or its readers.
func continuation(job *reprisev1.Job, program rerun.Program, owner string) *reprisev1.JobSpec {
	old := job.GetSpec()
	spec := &reprisev1.JobSpec{
		Name: strings.TrimSuffix(program.Filename, path.Ext(program.Filename)), Continues: job.Id,
		ArgsJson: cmp.Or(program.ArgsJSON, old.GetArgsJson()), Seed: cmp.Or(old.GetSeed(), job.Id), Parts: old.GetParts(), OnFault: old.GetOnFault(),
		Links: old.GetLinks(), Millicores: old.GetMillicores(), MemoryMib: old.GetMemoryMib(), NoFreedTime: old.GetNoFreedTime(),
	}
	if owner == job.Owner {
		spec.Project, spec.Group = old.GetProject(), old.GetGroup()
	}
	return spec
}
