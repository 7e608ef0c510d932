package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// A session lists the jobs that it has written to, so that their logs and their services' can fill a gap in its replies.
// A job that has ended before the gap adds nothing to that list, unless it is the first to lead to its services that have not.

func (o *outline) endedBy(epoch uint64) bool { return o.refused || o.end != 0 && o.end <= epoch }

// findSpent returns those of some jobs that add nothing after their epochs.
func (g *Gateway) findSpent(ctx context.Context, jobs []*reprisev1.ReadRepliesRequest_Job) (spent []uint64, _ error) {
	visible, err := g.visibleAmong(ctx, jobs)
	if err != nil {
		return nil, err
	}
	// reachedBy has, for each set of services, the job that stands for it.
	reachedBy, services := map[string]uint64{}, map[uint64]*outline{}
	for i, job := range jobs {
		if visible[i] == nil || !visible[i].endedBy(job.AfterEpoch) {
			continue
		}
		reached := map[uint64]bool{}
		if err := g.reachServices(ctx, job.Id, visible[i], services, reached); err != nil {
			return nil, err
		}
		maps.DeleteFunc(reached, func(id uint64, _ bool) bool { return services[id].endedBy(job.AfterEpoch) })
		if len(reached) > 0 && visible[i].owner != access.CallerOf(ctx).User {
			continue // It may be unshared, and then only the list leads to it.
		}
		set := fmt.Sprint(slices.Sorted(maps.Keys(reached)))
		if first := reachedBy[set]; len(reached) == 0 || first != 0 && first != job.Id && g.Rules().HearsUnlistedCallers() {
			spent = append(spent, job.Id)
		} else {
			reachedBy[set] = job.Id
		}
	}
	return spent, nil
}

// reachServices adds all that links lead to from a job. It looks up only those that are not among the known ones yet.
func (g *Gateway) reachServices(ctx context.Context, id uint64, job *outline, known map[uint64]*outline, reached map[uint64]bool) error {
	services, err := g.servicesOf(ctx, id, job)
	for _, id := range services {
		if err == nil && known[id] == nil {
			known[id], err = g.outline(access.SeeingAll(ctx), id)
		}
		if err == nil && !reached[id] {
			reached[id] = true
			err = g.reachServices(ctx, id, known[id], known, reached)
		}
	}
	return err
}

// visibleAmong leaves nil the jobs that the caller may not see.
func (g *Gateway) visibleAmong(ctx context.Context, jobs []*reprisev1.ReadRepliesRequest_Job) ([]*outline, error) {
	ids := make([]uint64, len(jobs))
	for i, job := range jobs {
		ids[i] = job.Id
	}
	return g.outlines(ctx, ids, func(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound })
}
