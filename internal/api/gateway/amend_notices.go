package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A recovery, a rewind or a restore may give up an amendment. So the archive is told of each that takes access away or turns a hold.

// noticeWait is how long a request waits for notices to be dated or heeded.
const noticeWait, noticeRetry = 2 * time.Second, 500 * time.Millisecond

func submissionOf(job *reprisev1.Job) uint64 { return uint64(job.SubmittedAt.AsTime().UnixNano()) }

// notify is given a job that has a change, and those who controlled it before.
func (g *Gateway) notify(ctx context.Context, job *reprisev1.Job, req *reprisev1.AmendJobRequest, controllers []string) {
	g.notifyOn(ctx, func() *historypb.NoticeDate { return g.noticeDate(ctx) }, job, req, controllers)
}

// notifyOn lets many notices share a date, which must be taken after all their jobs were read.
func (g *Gateway) notifyOn(ctx context.Context, date func() *historypb.NoticeDate, job *reprisev1.Job, req *reprisev1.AmendJobRequest, controllers []string) {
	o, demoted := g.outbox, among(req.ReadableBy, controllers)
	if o == nil || job.Revision == 0 || len(req.Unshare)+len(demoted) == 0 && req.Hold == nil {
		return
	}
	change := &reprisev1.AmendJobRequest{Job: job.Id, Revision: new(job.Revision), Unshare: req.Unshare, ReadableBy: demoted, Hold: req.Hold}
	o.add(ctx, archive.Amendment{Submitted: submissionOf(job), Change: change, Date: date()})
}

// noticeDate returns a seal that comes after all that the grid has answered, or nil.
func (g *Gateway) noticeDate(ctx context.Context) *historypb.NoticeDate {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noticeWait)
	defer cancel()
	for present, err := g.askHorizon(ctx); err == nil; err = ctx.Err() {
		if epoch, at := g.uplink.Jobs.Seal(); epoch >= present.Epoch {
			return &historypb.NoticeDate{Epoch: epoch, Time: int64(at)}
		}
		history.Sleep(ctx, time.Millisecond)
	}
	return nil
}

func among(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) })
}

// PostAmendments runs until its context ends, and needs an archive. It tries again after any error, which the archiver reports.
func (g *Gateway) PostAmendments(ctx context.Context) {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-g.outbox.wake:
		case <-retry:
		case <-ctx.Done():
			return
		}
		if g.outbox.post(ctx, g.collector.Archive.PostAmendments) != nil {
			retry = time.After(noticeRetry)
		}
	}
}
