package client

import (
	"context"
	"errors"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Search yields the jobs that meet all of some conditions, such as "tags.molecule = LiH", newest first. An error ends it.
// ListJobs can give their devices' settings too.
func (c *Client) Search(ctx context.Context, where ...string) iter.Seq2[*reprisev1.Job, error] {
	return func(yield func(*reprisev1.Job, error) bool) {
		ctx := inOneHistory(ctx)
		for before, more := uint64(0), true; more; more = before != 0 {
			page, err := Call(ctx, c, API.ListJobs, &reprisev1.ListJobsRequest{Where: where, Before: before, Limit: 1000})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, job := range page.Jobs {
				if !yield(job, nil) {
					return
				}
			}
			before = page.NextBefore
		}
	}
}

// ErrUnarchived follows an unshare, a demotion to reader, a hold or a revocation that a restore would undo, since the archive is down.
var ErrUnarchived = errors.New("the change is in force, but is not confirmed: it has not reached the archive, so a recovery or a restore would undo it; repeat it once the archive is back")

// Amend changes a job's tags, or whom it is shared with. It names the revision itself, so that no slow attempt can undo a later change.
// With ErrUnarchived it also returns the changed job.
func (c *Client) Amend(ctx context.Context, change *reprisev1.AmendJobRequest) (job *reprisev1.Job, err error) {
	var unarchived bool
	job, err = c.hold(change.Job).do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
		for revision := change.GetRevision(); ; {
			attempt := proto.CloneOf(change)
			attempt.Revision = new(revision)
			response, err := Call(ctx, c, API.AmendJob, attempt)
			if unarchived = response.GetUnarchived(); err != nil || !response.Stale {
				return response.GetJob(), err
			}
			revision = response.Job.Revision
		}
	})
	if err == nil && unarchived && (len(change.Unshare)+len(change.ReadableBy) > 0 || change.GetHold()) {
		err = ErrUnarchived
	}
	return job, err
}

// Source returns a job's Starlark program, or its Python script.
func (c *Client) Source(ctx context.Context, job uint64) (*reprisev1.GetSourceResponse, error) {
	return Call(ctx, c, API.GetSource, &reprisev1.GetSourceRequest{Job: job})
}

// Series has the numbers that a job has emitted under one name, and for each, the seconds since its submission.
type Series struct {
	Values, Seconds []float64
	// Expired says that the job has, so that its numbers are gone.
	Expired bool
}

// Metric returns what up to 10,000 jobs have emitted under one name, by job.
func (c *Client) Metric(ctx context.Context, name string, jobs ...uint64) (map[uint64]Series, error) {
	all, responses := map[uint64]Series{}, uint64(0)
	request := func() *reprisev1.ReadMetricRequest { // After a failover the stream starts again.
		clear(all)
		responses = 0
		return &reprisev1.ReadMetricRequest{Jobs: jobs, Name: name}
	}
	position := func(*reprisev1.ReadMetricResponse) uint64 { return responses }
	return all, streamFrom(ctx, c, API.ReadMetric, request, position, func(piece *reprisev1.ReadMetricResponse) error {
		series := all[piece.Job]
		all[piece.Job], responses = Series{append(series.Values, piece.Values...), append(series.Seconds, piece.Seconds...), piece.Expired}, responses+1
		return nil
	})
}
