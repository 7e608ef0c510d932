package gateway

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	membersAtOnce = 256
	// A pass can miss a member that something else changes meanwhile.
	memberPasses = 4
)

// coversMembers reports whether an amendment reaches members by itself.
func (g *Gateway) coversMembers() bool {
	return rules.Of(model.Seal{Semantics: g.uplink.Topology().Semantics}).CoversMembers()
}

// amendMembers changes them one by one, in a cluster that has yet to be switched to semantics 5.
func (g *Gateway) amendMembers(ctx context.Context, parent *reprisev1.Job, req *reprisev1.AmendJobRequest) error {
	if parent.Members == nil || g.coversMembers() {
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
			} else if err := checkAmendment(next, job.Spec); err != nil {
				return false, invalid("job %d, a member: %v", job.Id, err)
			}
			amendments, bytes = append(amendments, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}}), bytes+proto.Size(next)
		}
		if len(amendments) > 0 {
			if now, err := g.job(ctx, parent.Id); err != nil || !shows(now, req) {
				return false, err
			}
			if changed, err = true, g.door.spend(access.CallerOf(ctx), controls, 1, bytes); err == nil {
				err = g.control(ctx, amendments...)
			}
		}
	}
	return changed, err
}
