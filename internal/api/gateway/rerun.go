package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	commandPageBytes = 1 << 20
	// maxCommandBytes leaves room for the rest of a message, whose length has 32 bits.
	maxCommandBytes int64 = 4000 << 20
)

// recorder fills a recording of one job, and says how far it has come.
type recorder struct {
	rerun.Recording
	g        *Gateway
	job      *reprisev1.Job
	progress atomic.Pointer[reprisev1.Progress]
}

func (g *Gateway) newRecorder(ctx context.Context, id uint64) (*recorder, error) {
	job, err := unlessExpired(g.wholeJob(ctx, id))
	if err != nil {
		return nil, err
	} else if err := mustHaveRun(job); err != nil {
		return nil, err
	}
	return &recorder{g: g, job: job}, nil
}

func (r *recorder) record(ctx context.Context) error {
	src := r.g.historyOf(r.job)
	if _, err := src.Await(ctx, model.Epoch(max(r.job.StartEpoch, r.job.EndEpoch))); err != nil {
		return err
	}
	err := r.Record(ctx, src, r.job, func(done, total uint64) { r.progress.Store(&reprisev1.Progress{Done: done, Total: total}) })
	if errors.Is(err, rerun.ErrTooLarge) {
		err = badRequest{err}
	}
	if err != nil {
		return fmt.Errorf("job %d cannot be read: %w", r.job.Id, err)
	}
	return nil
}

// badRequest is an error that asking again will not mend.
type badRequest struct{ error }

func (badRequest) Is(target error) bool { return target == debugger.ErrBadRequest }

// ListCommands streams what a job sent to devices, and what came back.
func (g *Gateway) ListCommands(ctx context.Context, r *connect.Request[reprisev1.ListCommandsRequest], stream *connect.ServerStream[reprisev1.ListCommandsResponse]) error {
	recorder, err := g.newRecorder(ctx, r.Msg.Job)
	if err != nil {
		return err
	}
	recorder.CommandsOnly = true
	progress := func() *reprisev1.ListCommandsResponse {
		return &reprisev1.ListCommandsResponse{Progress: recorder.progress.Load()}
	}
	err = runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.ListCommandsResponse, error) {
		return new(reprisev1.ListCommandsResponse), recorder.record(ctx)
	})
	if err != nil {
		return err
	}
	// The recording stays in memory for as long as the client takes to read it.
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)
	return recorder.list(stream.Send)
}

func (r *recorder) list(send func(*reprisev1.ListCommandsResponse) error) error {
	page, size := new(reprisev1.ListCommandsResponse), 0
	for command := range r.Commands {
		bytes, err := sendable(command)
		if err != nil {
			return errors.Join(send(page), replayError(err))
		}
		page.Commands = append(page.Commands, command)
		if size += bytes; size >= commandPageBytes {
			if err := send(page); err != nil {
				return err
			}
			page.Commands, size = nil, 0
		}
	}
	if err := send(page); err != nil {
		return err
	} else if err := r.CheckTrust(); err != nil {
		return replayError(err)
	}
	return nil
}

// sendable returns the size of a command, or an error if no message can hold it.
func sendable(c *reprisev1.Command) (bytes int, err error) {
	if bytes = proto.Size(c); int64(bytes) > maxCommandBytes {
		err = badRequest{fmt.Errorf("command %d of part %d has %d MiB of results, and one answer holds %d; "+
			"use `reprise export`, and give that file in place of the job", c.Id, c.Part, bytes>>20, maxCommandBytes>>20)}
	}
	return bytes, err
}

// KeepPartsIn sets the Files of each rerun.Recording. Call it before Serve.
func (g *Gateway) KeepPartsIn(files func(bytes int64) (stored.File, error)) { g.records.files = files }

// Rerun runs another program against a job's recorded results.
func (g *Gateway) Rerun(ctx context.Context, r *connect.Request[reprisev1.RerunRequest], stream *connect.ServerStream[reprisev1.RerunResponse]) error {
	recorder, program, err := g.prepareRerun(ctx, r.Msg)
	if err != nil {
		return err
	}
	progress := func() *reprisev1.RerunResponse { return &reprisev1.RerunResponse{Progress: recorder.progress.Load()} }
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.RerunResponse, error) {
		result, err := recorder.rerun(ctx, program)
		if err == nil {
			_, err = sendable(result.GetRecorded())
		}
		return &reprisev1.RerunResponse{Rerun: result.Rerun}, err
	})
}

func (g *Gateway) prepareRerun(ctx context.Context, r *reprisev1.RerunRequest) (*recorder, rerun.Program, error) {
	program := rerun.Program{Filename: cmp.Or(r.Filename, "main.star"), Source: r.Source, ArgsJSON: strings.TrimPrefix(r.ArgsJson, "\uFEFF")}
	if err := firstInvalid(atMost("the length of filename", len(program.Filename), maxFilenameBytes)); err != nil {
		return nil, program, err
	}
	recorder, err := g.newRecorder(ctx, r.Job)
	if err != nil {
		return nil, program, err
	} else if record.ManifestOf(recorder.job.Spec) != nil {
		return nil, program, refuse(connect.CodeFailedPrecondition, "job %d is a Python script's, which no journal node runs; use `reprise rerun %d` where its packages are", r.Job, r.Job)
	}
	return recorder, program, firstInvalid(checkArgs(program.ArgsJSON, len(resultsOf(recorder.job))))
}

func (r *recorder) rerun(ctx context.Context, program rerun.Program) (rerun.Result, error) {
	if err := r.record(ctx); err != nil {
		return rerun.Result{}, err
	}
	offered, err := r.g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Devices{}})
	if err != nil {
		return rerun.Result{}, err
	}
	r.Files, r.Devices = r.g.records.files, offered.Devices
	result, err := r.Run(ctx, program)
	if _, uncompiled := errors.AsType[*vm.CompileError](err); uncompiled {
		err = badRequest{err}
	}
	return result, err
}
