package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const maxStrandBytes = 512

// StartHelper submits the job that computes one share of a script's mapped steps. A repeat returns the same job.
// All else about it follows from the script's own job, so that job's token gains nothing by it but more runners.
func (g *Gateway) StartHelper(ctx context.Context, r *connect.Request[reprisev1.StartHelperRequest]) (*connect.Response[reprisev1.StartHelperResponse], error) {
	job, err := g.wholeJob(ctx, r.Msg.Job)
	if err != nil {
		return nil, err
	}
	script := record.ManifestOf(job.Spec)
	switch {
	case job.Owner != access.CallerOf(ctx).User:
		return nil, refuse(connect.CodePermissionDenied, "only its owner may start helpers for job %d", job.Id)
	case script == nil || script.Helps != nil || final(job):
		return nil, refuse(connect.CodeFailedPrecondition, "only a script that has not ended, and is no helper, can have helpers")
	case r.Msg.Share >= record.MaxShares || len(r.Msg.Map) > maxStrandBytes:
		return nil, invalid("a map has at most %d shares, and its strand %d bytes", record.MaxShares, maxStrandBytes)
	}
	needs := proto.CloneOf(cmp.Or(job.Spec.Hosting, &reprisev1.Hosting{
		Environment: record.DefaultEnvironment, Cores: uint32(script.Threads), MemoryMib: record.DefaultMemoryMiB, Seconds: record.DefaultSeconds,
	}))
	needs.Helps = job.Id
	share := &record.Share{Job: job.Id, Map: r.Msg.Map, Number: int(r.Msg.Share)}
	request, err := record.Submission(record.Manifest{Format: script.Format, Main: script.Main, Threads: script.Threads, Helps: share},
		&reprisev1.JobSpec{Name: fmt.Sprintf("helper of job %d", job.Id), Project: cmp.Or(job.AskedProject, job.Spec.Project), Hosting: needs})
	if err != nil {
		return nil, err
	}
	submitted := job.SubmittedAt.AsTime().UnixNano()
	request.RequestId = fmt.Sprintf("helper-%d-%d-%x", job.Id, submitted, sha256.Sum256([]byte(share.Strand())))
	started, err := g.submit(ctx, request, fmt.Sprint(submitted), nil)
	if err != nil {
		return nil, err
	}
	return respond(&reprisev1.StartHelperResponse{Job: started.Msg.Job.Id}, nil)
}
