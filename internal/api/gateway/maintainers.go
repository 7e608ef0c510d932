package gateway

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// cancelled returns what the one who has cancelled a job may see of it.
func cancelled(ctx context.Context, job *reprisev1.Job) *reprisev1.Job {
	if access.CallerOf(ctx).Maintainer {
		return &reprisev1.Job{Id: job.GetId(), Owner: job.GetOwner(), State: job.GetState(), Spec: &reprisev1.JobSpec{}}
	}
	return job
}

// checkMembers keeps a maintainer from adding members to a project, since they read the jobs that are shared with it.
func (g *Gateway) checkMembers(ctx context.Context, quota *journalpb.Quota) error {
	if !access.CallerOf(ctx).Maintainer {
		return nil
	}
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Usage{Usage: true}})
	var present []string
	for _, u := range answer.GetUsage() {
		if u.Quota.GetProject() == quota.Project {
			present = u.Quota.Members
		}
	}
	if err == nil && slices.ContainsFunc(quota.Members, func(name string) bool { return !slices.Contains(present, name) }) {
		return access.RefuseToMaintainer("add members to a project")
	}
	return err
}
