package gateway

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	membersAtOnce = 256
	// A pass can miss a member that something else changes meanwhile.
	memberPasses = 4
)

// amendStudy takes a change that an owner has made to a job on to its members, and to that owner's jobs behind it. Later members inherit it.
func (g *Gateway) amendStudy(ctx context.Context, job *reprisev1.Job, req *reprisev1.AmendJobRequest, seen map[uint64]bool) error {
	if caller := access.CallerOf(ctx); !caller.Operator && caller.User != job.Owner {
		return nil
	} else if err := g.amendMembers(ctx, job, req); err != nil {
		return err
	}
	// A retry shows the members of the array before it as its own. That one may be on hold for its own sake.
	change := proto.CloneOf(req)
	if change.Job, change.Revision = job.Spec.GetArray().GetRetryOf(), nil; !req.GetHold() {
		change.Hold = nil
	}
	err := g.amendEarlier(ctx, job.Owner, change, seen)
	for _, id := range job.Spec.GetAfter() {
		if err == nil && req.GetHold() { // Its evidence needs them.
			err = g.amendEarlier(ctx, job.Owner, &reprisev1.AmendJobRequest{Job: id, Hold: req.Hold}, seen)
		}
	}
	return err
}

// amendEarlier passes over a job that is another's, or that the caller may not see.
func (g *Gateway) amendEarlier(ctx context.Context, owner string, req *reprisev1.AmendJobRequest, seen map[uint64]bool) error {
	if req.Job == 0 || seen[req.Job] {
		return nil
	}
	seen[req.Job] = true
	switch job, err := g.job(ctx, req.Job); {
	case connect.CodeOf(err) == connect.CodeNotFound, connect.CodeOf(err) == connect.CodePermissionDenied:
		return nil
	case err != nil || job.Owner != owner:
		return err
	case job.Expired:
		req.Hold = nil
	}
	amended, err := g.amendOne(ctx, req)
	if err != nil {
		return err
	}
	return g.amendStudy(ctx, amended.Job, req, seen)
}

func (g *Gateway) amendMembers(ctx context.Context, parent *reprisev1.Job, req *reprisev1.AmendJobRequest) error {
	if parent.Members == nil {
		return nil
	}
	for range memberPasses {
		if changed, err := g.passOverMembers(ctx, parent, req); err != nil || !changed {
			return err
		}
	}
	return refuse(connect.CodeFailedPrecondition, "some members of job %d could not be changed; try again once they have ended", parent.Id)
}

func (g *Gateway) passOverMembers(ctx context.Context, parent *reprisev1.Job, req *reprisev1.AmendJobRequest) (changed bool, _ error) {
	ifExpired := proto.CloneOf(req)
	ifExpired.Hold = nil
	present, err := g.askHorizon(ctx)
	for before, more := uint64(0), true; more && err == nil; more = before != 0 {
		list := &reprisev1.ListJobsRequest{Where: []string{fmt.Sprint("parent = ", parent.Id)}, Before: before, Limit: membersAtOnce}
		page, unlisted := g.catalogFor(ctx, &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: list}}, present.Epoch)
		if unlisted != nil {
			return false, unlisted
		}
		var amendments []*journalpb.Control
		var bytes int
		before = page.NextBefore
		for _, job := range page.Jobs {
			next := amendmentOf(job, req)
			if before = job.Id; grid.Expired(job, present.HorizonEpoch) {
				next = amendmentOf(job, ifExpired)
			}
			if changesNothing(next, job) {
				continue
			} else if err := checkAmendment(next); err != nil {
				return false, invalid("job %d, a member: %v", job.Id, err)
			}
			amendments, bytes = append(amendments, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}}), bytes+proto.Size(next)
		}
		if len(amendments) > 0 {
			if changed, err = true, g.door.spend(access.CallerOf(ctx), controls, 1, bytes); err == nil {
				err = g.control(ctx, amendments...)
			}
		}
	}
	return changed, err
}
