package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// GetSource returns a job's Starlark program, or its Python script.
func (g *Gateway) GetSource(ctx context.Context, r *connect.Request[reprisev1.GetSourceRequest]) (*connect.Response[reprisev1.GetSourceResponse], error) {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return nil, err
	} else if job.State == reprisev1.JobState_JOB_STATE_REFUSED {
		return nil, refuse(connect.CodeFailedPrecondition, "job %d was refused, so its source was not kept; `reprise status` says why", job.Id)
	}
	if script := record.ManifestOf(job.Spec); script != nil {
		for _, file := range script.Files {
			if file.Name == script.Main && file.Size <= MaxRequestBytes {
				source, err := g.readSource(ctx, job.Id, file.SHA256, file.Size)
				return respond(&reprisev1.GetSourceResponse{Filename: file.Name, Source: source}, err)
			}
		}
		return nil, refuse(connect.CodeFailedPrecondition, "job %d is a helper, or its script is over %d MiB; `reprise files` lists a job's files", job.Id, MaxRequestBytes>>20)
	}
	program, err := g.debugger().Program(ctx, job)
	if err != nil {
		return nil, replayError(err)
	} else if program == nil {
		return nil, refuse(connect.CodeDataLoss, "the journal has no start of job %d", job.Id)
	}
	return respond(&reprisev1.GetSourceResponse{Filename: program.Filename, Source: []byte(program.Source)}, nil)
}
