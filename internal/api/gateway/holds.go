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

// holdMembers gives the members of an array or a schedule its hold, or lack of one. Later members inherit that.
func (g *Gateway) holdMembers(ctx context.Context, parent *reprisev1.Job) error {
	if parent.Spec.GetArray() == nil && parent.Spec.GetSchedule() == nil {
		return nil
	}
	for range memberPasses {
		if changed, err := g.amendMembers(ctx, parent); err != nil || !changed {
			return err
		}
	}
	return refuse(connect.CodeFailedPrecondition, "some members of job %d could not be changed; try again once they have ended", parent.Id)
}

func (g *Gateway) amendMembers(ctx context.Context, parent *reprisev1.Job) (changed bool, _ error) {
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
			if before = job.Id; job.Spec.GetHold() != parent.Spec.Hold && !grid.Expired(job, present.HorizonEpoch) {
				next := amendmentOf(job, &reprisev1.AmendJobRequest{Hold: &parent.Spec.Hold})
				amendments, bytes = append(amendments, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}}), bytes+proto.Size(next)
			}
		}
		if len(amendments) > 0 {
			if changed, err = true, g.door.spend(access.CallerOf(ctx), controls, 1, bytes); err == nil {
				err = g.control(ctx, amendments...)
			}
		}
	}
	return changed, err
}
