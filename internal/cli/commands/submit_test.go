package commands

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestArgKeepsTheOrderOfArguments(t *testing.T) {
	const recorded = `{"z": 1.0, "a": {"y": 1, "b": 2}, "m": 3.0}`
	for args, want := range map[string]string{
		"m=3.0":           `{"z":1.0,"a":{"y":1,"b":2},"m":3.0}`,
		"y=1 z=x b=2 y=4": `{"z":"x","a":{"y":1,"b":2},"m":3.0,"y":4,"b":2}`,
	} {
		command, o := new(cobra.Command), &rerunOptions{submitOptions: submitOptions{args: strings.Fields(args)}, program: "-"}
		command.SetIn(strings.NewReader("def main(args): pass"))
		request, err := o.rerunRequest(command, &reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: recorded}})
		if err != nil || request.ArgsJson != want {
			t.Errorf("--arg %s gives %s, %v; want %s", args, request.GetArgsJson(), err, want)
		}
	}
	for _, text := range []string{"[1]", "null", "3", `{"a": 1} 2`, `{"a": 1`, `{"a": 1,}`} {
		if got, err := (&submitOptions{argsJSON: text, args: []string{"b=1"}}).arguments(new(cobra.Command)); err == nil {
			t.Errorf("--args %s is read as %s", text, got)
		}
	}
}

// refusesFiles has one running job, whose state becomes next as it is offered its files.
type refusesFiles struct {
	reprisev1connect.UnimplementedRepriseServiceHandler
	next               reprisev1.JobState
	offered, cancelled atomic.Bool
}

func (c *refusesFiles) job() *reprisev1.Job {
	job := &reprisev1.Job{Id: 3, State: reprisev1.JobState_JOB_STATE_RUNNING, Spec: &reprisev1.JobSpec{Hosting: new(reprisev1.Hosting)}}
	if c.offered.Load() {
		job.State = c.next
	}
	return job
}

func (c *refusesFiles) Submit(context.Context, *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	return connect.NewResponse(&reprisev1.SubmitResponse{Job: c.job()}), nil
}

func (c *refusesFiles) GetJob(context.Context, *connect.Request[reprisev1.GetJobRequest]) (*connect.Response[reprisev1.GetJobResponse], error) {
	return connect.NewResponse(&reprisev1.GetJobResponse{Job: c.job()}), nil
}

func (c *refusesFiles) KeepFiles(context.Context, *connect.Request[reprisev1.KeepFilesRequest]) (*connect.Response[reprisev1.KeepFilesResponse], error) {
	c.offered.Store(true)
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("it takes no files"))
}

func (c *refusesFiles) Cancel(context.Context, *connect.Request[reprisev1.CancelRequest]) (*connect.Response[reprisev1.CancelResponse], error) {
	c.cancelled.Store(true)
	return connect.NewResponse(&reprisev1.CancelResponse{Job: c.job()}), nil
}

func TestAJobWhoseFilesAreRefusedIsCancelledUnlessItHasEnded(t *testing.T) {
	for next, goesOn := range map[reprisev1.JobState]bool{reprisev1.JobState_JOB_STATE_RUNNING: true, reprisev1.JobState_JOB_STATE_SUCCEEDED: false} {
		cluster := &refusesFiles{next: next}
		_, handler := reprisev1connect.NewRepriseServiceHandler(cluster)
		request, bundle := &reprisev1.SubmitRequest{RequestId: "again"}, &script.Bundle{Manifest: record.Manifest{Planned: true}}
		job, err := new(hostingOptions).submit(t.Context(), remoteOf(t, handler), request, bundle)
		if cluster.cancelled.Load() != goesOn || (err != nil) != goesOn || !goesOn && job.GetState() != next {
			t.Errorf("a job that is %v gives %v, %v; it was cancelled: %v", next, job, err, cluster.cancelled.Load())
		}
	}
}
