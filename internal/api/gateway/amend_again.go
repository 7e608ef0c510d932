package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// heeding is how far a node has come in repeating the amendments that its history has given up.
type heeding struct {
	done atomic.Bool
	// holding ends once answers no longer wait for that: it is done, the archive has failed, or they have waited for noticeWait.
	holding context.Context //nolint:containedctx // It is a signal that several may give.
	release context.CancelFunc
	timed   sync.Once
}

func newHeeding() *heeding {
	h := new(heeding)
	h.holding, h.release = context.WithCancel(context.Background())
	return h
}

// awaitHeeded keeps a node's first answers from showing a job as it was before a lost amendment.
func (g *Gateway) awaitHeeded(ctx context.Context) error {
	h := g.heeding
	if h == nil || h.holding.Err() != nil {
		return nil //nolint:nilerr // That only says that it has ended.
	} else if _, err := g.askHorizon(ctx); err != nil { // The time counts from when the grid answers.
		return err
	}
	h.timed.Do(func() { time.AfterFunc(noticeWait, h.release) })
	select {
	case <-h.holding.Done():
	case <-ctx.Done():
	}
	return ctx.Err()
}

// HeedAmendments returns once the jobs have those that the archive has notice of. It needs an archive, and tries again after any error.
func (g *Gateway) HeedAmendments(ctx context.Context) {
	for ctx.Err() == nil && g.heedAmendments(ctx) != nil {
		history.Sleep(ctx, noticeRetry)
	}
}

func (g *Gateway) heedAmendments(ctx context.Context) error {
	if g.heeding.done.Load() {
		return nil
	}
	var unrepeated error
	err := g.collector.Archive.HeedAmendments(ctx, func(notices []archive.Amendment) error {
		unrepeated = g.amendAllAgain(ctx, notices)
		return unrepeated
	})
	if err == nil {
		g.heeding.done.Store(true)
	}
	if unrepeated == nil {
		g.heeding.release()
	}
	return err
}

func (g *Gateway) amendAllAgain(ctx context.Context, notices []archive.Amendment) error {
	slices.SortStableFunc(notices, func(a, b archive.Amendment) int { return cmp.Compare(a.Change.GetRevision(), b.Change.GetRevision()) })
	byJob := map[uint64][]archive.Amendment{}
	for _, n := range notices {
		byJob[n.Change.Job] = append(byJob[n.Change.Job], n)
	}
	// Members come before their parents, whose amendments raise their revisions.
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(byJob))) {
		if err := g.amendAgain(ctx, id, byJob[id]); err != nil && !errors.Is(err, history.ErrDamaged) {
			return fmt.Errorf("repeating a lost unshare or hold of job %d: %w", id, err)
		}
	}
	return nil
}

func (g *Gateway) amendAgain(ctx context.Context, id uint64, notices []archive.Amendment) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	for saved := uint64(0); ; {
		query := func() *journalpb.Query { return &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}} }
		present, err := g.uplink.Query(ctx, query())
		answer := present
		if err == nil && len(present.Jobs) == 0 && id <= present.LastJob {
			answer, err = g.history.Catalog(ctx, query(), model.Epoch(present.Epoch))
		}
		if err != nil || len(answer.Jobs) == 0 {
			return err
		}
		g.markExpired(answer.Jobs, present.HorizonEpoch)
		job := answer.Jobs[0]
		next := lostAmendment(job, notices)
		if next == nil {
			return nil
		} else if job.Revision < saved {
			return errors.New("the grid has not taken it")
		} else if err := g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}}); err != nil {
			return err
		}
		saved = next.Revision
	}
}

// lostAmendment returns what a job lacks of its notices, which are in order, or nil. That gives no access and ends no hold.
// It takes the job to their last revision, so that they undo nothing that comes after it.
func lostAmendment(job *reprisev1.Job, notices []archive.Amendment) *journalpb.Amendment {
	lost, revision, holds := new(reprisev1.AmendJobRequest), job.Revision, map[string]bool{}
	for _, n := range notices {
		c := n.Change
		if n.Submitted != submissionOf(job) || c.GetRevision() < job.Revision && !n.Foreign || c.GetRevision() == job.Revision && !n.Foreign && changesNothing(grid.AmendmentOf(job, c), job) {
			continue
		}
		lost.Unshare, lost.ReadableBy = append(lost.Unshare, c.Unshare...), append(lost.ReadableBy, among(c.ReadableBy, job.Spec.GetSharedWith())...)
		if revision = max(revision, c.GetRevision()); c.GetHold() {
			holds[n.Lineage] = true
		} else if c.Hold != nil {
			delete(holds, n.Lineage)
		}
	}
	if job.Members != nil { // To make a reader of a name would give it the members that it has lost.
		lost.Unshare, lost.ReadableBy = append(lost.Unshare, lost.ReadableBy...), nil
	}
	if lost.Unshare = grid.Without(lost.Unshare); len(holds) > 0 && !job.Expired {
		lost.Hold = new(true)
	}
	next := amendmentOf(job, lost)
	if revision == job.Revision && changesNothing(next, job) {
		return nil
	}
	next.Revision = max(next.Revision, revision)
	return next
}
