package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A recovery, a rewind or a restore may give up an amendment. So the archive is told of each that takes access away or turns a hold.

const (
	// noticeWait is how long a request waits for notices to be dated or heeded, and postWait for them to be posted.
	noticeWait, postWait  = 2 * time.Second, 5 * time.Second
	noticeRetry, postPoll = 500 * time.Millisecond, 2 * time.Millisecond
	// Notices beyond mostUnposted bytes are dropped while the archive is down. Each counts for noticeBytes more than its size.
	mostUnposted, noticeBytes = 64 << 20, 256
)

// outbox has the notices that the archive has yet to take.
type outbox struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []archive.Amendment
	bytes   int
	// posted counts those that have left.
	posted int
	// overdue says that a request has waited in vain. None then waits long, until an attempt succeeds.
	overdue bool
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

func submissionOf(job *reprisev1.Job) uint64 { return uint64(job.SubmittedAt.AsTime().UnixNano()) }

// notify is given a job that has a change, and those who controlled it before.
func (g *Gateway) notify(ctx context.Context, job *reprisev1.Job, req *reprisev1.AmendJobRequest, controllers []string) {
	g.notifyOn(func() *historypb.NoticeDate { return g.noticeDate(ctx) }, job, req, controllers)
}

// notifyOn lets many notices share a date, which must be taken after all their jobs were read.
func (g *Gateway) notifyOn(date func() *historypb.NoticeDate, job *reprisev1.Job, req *reprisev1.AmendJobRequest, controllers []string) {
	o, demoted := g.outbox, among(req.ReadableBy, controllers)
	if o == nil || job.Revision == 0 || len(req.Unshare)+len(demoted) == 0 && req.Hold == nil {
		return
	}
	change := &reprisev1.AmendJobRequest{Job: job.Id, Revision: new(job.Revision), Unshare: req.Unshare, ReadableBy: demoted, Hold: req.Hold}
	notice := archive.Amendment{Submitted: submissionOf(job), Change: change, Date: date()}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes < mostUnposted {
		o.waiting, o.bytes = append(o.waiting, notice), o.bytes+noticeBytes+proto.Size(change)
	}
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

// flush follows the notices of a request, and reports whether any is left. It gives up on an archive that does not answer.
func (o *outbox) flush(ctx context.Context, req *reprisev1.AmendJobRequest) (unposted bool) {
	if o == nil || len(req.Unshare)+len(req.ReadableBy) == 0 && req.Hold == nil {
		return false
	}
	o.mu.Lock()
	due, patience := o.posted+len(o.waiting), postWait
	if o.overdue {
		patience = noticeRetry
	}
	o.mu.Unlock()
	o.rouse()
	for giveUp := time.Now().Add(patience); ; history.Sleep(ctx, postPoll) {
		o.mu.Lock()
		unposted = o.posted < due
		isOver := !unposted || time.Now().After(giveUp)
		o.overdue = o.overdue || unposted && isOver
		o.mu.Unlock()
		if isOver || ctx.Err() != nil {
			return unposted
		}
		endTurn(ctx)
	}
}

func (o *outbox) rouse() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func among(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) })
}

func (o *outbox) post(ctx context.Context, to func(context.Context, []archive.Amendment) error) (err error) {
	o.mu.Lock()
	batch, bytes := o.waiting, o.bytes
	o.mu.Unlock()
	if len(batch) > 0 {
		err = to(ctx, batch)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil {
		o.waiting, o.bytes, o.overdue = slices.Clone(o.waiting[len(batch):]), o.bytes-bytes, false
		o.posted += len(batch)
	}
	return err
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
