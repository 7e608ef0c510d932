package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A job is in doubt while it may lack an unshare or a hold that a recovery has given up. An answer that
// names such a job waits for that to end, and after noticeWait is refused as unavailable.

// archiveSilence is how long an archive may take to give its notices before it counts as away.
const archiveSilence = 10 * time.Second

// Heeding is a node's record of whether its lineage may lack amendments that the archive has notice of.
type Heeding interface {
	Unheeded() bool
	NoteHeeded() error
}

// doubt says which jobs are in doubt, with their members. It never changes.
type doubt struct {
	// through is the last job that the lineage may have inherited.
	through uint64
	// noticed narrows that, once the notices are read.
	noticed map[uint64]bool
	// away says that the archive has failed to give them. Only those who see a job by its sharing are then kept from it.
	away bool
	// replaced is closed when another takes its place.
	replaced chan struct{}
}

// unasked is a doubt's through until the grid has answered.
const unasked = math.MaxUint64

func (d *doubt) covers(job, parent uint64) bool {
	if d == nil {
		return false
	} else if d.noticed != nil {
		return d.noticed[job] || d.noticed[parent]
	}
	return cmp.Or(parent, job) <= d.through
}

// doubts holds a node's doubt, which is nil once it has none.
type doubts struct {
	record  Heeding
	present atomic.Pointer[doubt]
	mu      sync.Mutex
	// heeded says that the notices have been repeated since the node started, doubt or no doubt.
	heeded atomic.Bool
	// endedBy is an epoch from which the jobs show that.
	endedBy atomic.Uint64
}

// DoubtUntilHeeded has answers wait for HeedAmendments, if the record says that they must. It comes before Serve.
func (g *Gateway) DoubtUntilHeeded(record Heeding) {
	g.known.doubts.record = record
	g.known.doubts.present.Store(&doubt{through: unasked, replaced: make(chan struct{})})
}

// DoubtWithoutArchive is DoubtUntilHeeded for a node that cannot ask for the notices, so that a doubt lasts until it restarts.
func (g *Gateway) DoubtWithoutArchive(record Heeding) {
	g.DoubtUntilHeeded(record)
	g.known.doubts.change(func(d *doubt) bool {
		d.away = true
		return false
	})
}

// BoundDoubt takes the place of HeedAmendments on such a node. It returns once later jobs are beyond doubt.
func (g *Gateway) BoundDoubt(ctx context.Context) {
	for ; ctx.Err() == nil; history.Sleep(ctx, noticeRetry) {
		if _, err := g.doubt(ctx); err == nil {
			return
		}
	}
}

// change replaces the doubt, if there is one, by an edited copy, or by none if edit says that it is over.
func (all *doubts) change(edit func(*doubt) (over bool)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	old := all.present.Load()
	if old == nil {
		return
	}
	defer close(old.replaced)
	next := *old
	if next.replaced = make(chan struct{}); edit(&next) {
		all.present.Store(nil)
	} else {
		all.present.Store(&next)
	}
}

// doubt returns the present one. A node knows its lineage by the time that the grid answers it.
func (g *Gateway) doubt(ctx context.Context) (*doubt, error) {
	if d := g.known.doubts.present.Load(); d == nil || d.through != unasked {
		return d, nil
	}
	present, err := g.askHorizon(ctx)
	if err != nil {
		return nil, err
	}
	g.known.doubts.change(func(d *doubt) bool {
		d.through = min(d.through, present.LastJob)
		return !g.known.doubts.record.Unheeded()
	})
	return g.known.doubts.present.Load(), nil
}

// routingKey marks the context of a look-up whose caller is not shown the job's sharing and hold.
type routingKey struct{}

var errInDoubt = errors.New("since a recovery, this node has yet to repeat the unshares and holds that the archive has word of; try again, or if the archive is away or not set, ask the job's owner")

// bars reports whether a job must be kept from a caller.
func (d *doubt) bars(ctx context.Context, job *reprisev1.Job) bool {
	if !d.covers(job.Id, job.Parent) {
		return false
	}
	caller := access.CallerOf(ctx)
	return !caller.Operator && caller.User != job.Owner || !d.away && ctx.Value(routingKey{}) == nil
}

// pastDoubt calls ask, and again as the doubt changes, until no job of the answer is barred.
func (g *Gateway) pastDoubt(ctx context.Context, ask func() (*journalpb.Answer, error)) (*journalpb.Answer, error) {
	for deadline := (<-chan time.Time)(nil); ; {
		d, err := g.doubt(ctx)
		if err != nil {
			return nil, err
		}
		answer, err := ask()
		if d == nil || err != nil {
			return answer, err
		}
		barred := false
		for _, job := range answer.Jobs {
			barred = barred || d.bars(ctx, job)
		}
		if !barred {
			return answer, g.maySeeMentioned(ctx, answer)
		} else if deadline == nil {
			deadline = time.After(noticeWait)
		}
		select {
		case <-d.replaced:
		case <-deadline:
			return nil, connect.NewError(connect.CodeUnavailable, errInDoubt)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// maySeeMentioned fails if an answer's windows or faults are of a job that is in doubt, and not the caller's own.
func (g *Gateway) maySeeMentioned(ctx context.Context, answer *journalpb.Answer) error {
	mentioned := map[uint64]bool{}
	for _, window := range answer.Reservations {
		mentioned[window.Job] = true
	}
	for _, fault := range answer.Faults {
		for _, affected := range fault.Affected {
			mentioned[affected.Job] = true
		}
	}
	delete(mentioned, 0)
	if caller := access.CallerOf(ctx); caller.Operator {
		return nil
	}
	for id := range mentioned {
		job, err := g.outline(access.SeeingAll(ctx), id)
		if err == nil && job.owner != access.CallerOf(ctx).User {
			_, err = g.outline(ctx, id)
		}
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, errInDoubt)
		}
	}
	return nil
}
