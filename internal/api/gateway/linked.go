package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

var errAsked = errors.New("the session has written to one of the jobs")

// pushLinked is for a stream whose reader will not search the logs. It pushes the withheld replies of each
// service to which links lead from a job that the session has written to. linked has those that are known to be so.
func (g *Gateway) pushLinked(ctx context.Context, address uint64, replies []*reprisev1.Reply, fates map[uint64]*fate, linked map[uint64]bool) error {
	latest, oldest := map[uint64]uint64{}, ^uint64(0)
	for _, reply := range replies {
		if linked[reply.Job] {
			*fates[reply.Job] = pushed
		} else if *fates[reply.Job] == withheld {
			latest[reply.Job], oldest = max(latest[reply.Job], reply.Epoch), min(oldest, reply.Job)
		}
	}
	if len(latest) == 0 {
		return nil
	}
	jobs, err := g.linkingSince(ctx, oldest)
	if err != nil {
		return err
	}
	for service, epoch := range latest {
		if err := g.findAsked(ctx, address, callersOf(service, epoch, jobs)); errors.Is(err, errAsked) {
			*fates[service], linked[service] = pushed, true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// linkingSince returns the services and their callers from an id on, oldest first, as far as the grid remembers them and the caller may see them.
func (g *Gateway) linkingSince(ctx context.Context, oldest uint64) (jobs []*reprisev1.Job, _ error) {
	for before := uint64(0); before == 0 || before > oldest; {
		answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Before: before}}})
		if err != nil {
			return nil, err
		} else if len(answer.Jobs) == 0 {
			break
		}
		for _, job := range answer.Jobs {
			spec := &reprisev1.JobSpec{Serves: job.Spec.GetServes(), Links: job.Spec.GetLinks()}
			if before = job.Id; job.Id >= oldest && job.State != reprisev1.JobState_JOB_STATE_REFUSED && (spec.Serves != "" || len(spec.Links) > 0) {
				jobs = append(jobs, &reprisev1.Job{Id: job.Id, StartEpoch: job.StartEpoch, EndEpoch: job.EndEpoch, Spec: spec})
			}
		}
	}
	slices.Reverse(jobs)
	return jobs, nil
}

// callersOf returns those of the jobs, which come oldest first, that could reach a service by links in an epoch.
func callersOf(service, epoch uint64, jobs []*reprisev1.Job) (callers []uint64) {
	// A job's links are made as it starts. leadsUntil has the last epoch in which each name may have led there.
	leadsUntil := map[string]uint64{}
	for _, job := range jobs {
		calls := job.StartEpoch <= epoch && slices.ContainsFunc(job.Spec.Links, func(name string) bool { return job.StartEpoch <= leadsUntil[name] })
		if calls {
			callers = append(callers, job.Id)
		}
		if delete(leadsUntil, job.Spec.Serves); job.Spec.Serves != "" && (calls || job.Id == service) {
			leadsUntil[job.Spec.Serves] = cmp.Or(job.EndEpoch, epoch)
		}
	}
	return callers
}

// findAsked returns errAsked if a session has written to any of the jobs. It tries the last first.
func (g *Gateway) findAsked(ctx context.Context, session uint64, jobs []uint64) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(parallelLookups)
	for _, id := range slices.Backward(jobs) {
		checks.Go(func() error {
			job, err := g.outline(ctx, id)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			written, err := g.hasWrittenTo(ctx, session, id, job, 0)
			if written {
				return errAsked
			}
			return err
		})
	}
	return checks.Wait()
}
