package gateway

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
)

// amendStudy takes a change to a job on to its owner's jobs behind it.
func (g *Gateway) amendStudy(ctx context.Context, job *reprisev1.Job, req *reprisev1.AmendJobRequest, seen map[uint64]bool) error {
	if err := g.amendMembers(ctx, job, req); err != nil {
		return err
	}
	// A retry shows the members of the array before it as its own. That one may be on hold for its own sake.
	change := proto.CloneOf(req)
	if change.Job, change.Revision = job.Spec.GetArray().GetRetryOf(), nil; !req.GetHold() {
		change.Hold = nil
	}
	err := g.amendEarlier(ctx, job, change, seen)
	for _, id := range job.Spec.GetAfter() {
		if err == nil && req.GetHold() { // Its evidence needs them.
			err = g.amendEarlier(ctx, job, &reprisev1.AmendJobRequest{Job: id, Hold: req.Hold}, seen)
		}
	}
	return err
}

// amendEarlier passes over a job that is another's, or that the caller may not change.
func (g *Gateway) amendEarlier(ctx context.Context, later *reprisev1.Job, req *reprisev1.AmendJobRequest, seen map[uint64]bool) error {
	if req.Job == 0 || seen[req.Job] {
		return nil
	}
	seen[req.Job] = true
	switch job, err := g.job(ctx, req.Job); {
	case connect.CodeOf(err) == connect.CodeNotFound, connect.CodeOf(err) == connect.CodePermissionDenied:
		return nil
	case err != nil || job.Owner != later.Owner:
		return err
	case job.Expired:
		req.Hold = nil
	}
	amended, err := g.amendOne(ctx, req, later.Id)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil
	} else if err != nil || amended.Stale {
		return err
	}
	return g.amendStudy(ctx, amended.Job, req, seen)
}

// undone reports whether a job, if one is named, no longer has a change.
func (g *Gateway) undone(ctx context.Context, id uint64, change *reprisev1.AmendJobRequest) (bool, error) {
	if id == 0 {
		return false, nil
	}
	job, err := g.job(ctx, id)
	return err == nil && !changesNothing(grid.AmendmentOf(job, change), job), err
}
