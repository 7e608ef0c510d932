package client

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A visitor is shown a job that may have had the session's address since an epoch, and whether it was reached as a service.
// It returns the epoch through which that job's calls count.
type visitor func(ctx context.Context, job, since uint64, served bool) (through uint64, _ error)

// followCalls visits jobs, so many at once, then the services that each has called since its epoch, and so on. It adds those to since.
func (s *Session) followCalls(ctx context.Context, jobs []uint64, since map[uint64]uint64, atOnce int, visit visitor) error {
	for served := false; len(jobs) > 0; served = true {
		called := make([][]uint64, len(jobs))
		visitors, ctx := errgroup.WithContext(ctx)
		visitors.SetLimit(atOnce)
		for i, job := range jobs {
			visitors.Go(func() error {
				through, err := visit(ctx, job, since[job], served)
				if err == nil {
					called[i], err = s.services(ctx, job, epochs{since[job], through})
				}
				return err
			})
		}
		if err := visitors.Wait(); err != nil {
			return err
		}
		callers := jobs
		jobs = nil
		for i, caller := range callers {
			for _, service := range called[i] {
				if earliest, visited := since[service]; !visited || since[caller] < earliest {
					jobs, since[service] = append(jobs, service), since[caller]
				}
			}
		}
		slices.Sort(jobs)
		jobs = slices.Compact(jobs)
	}
	return nil
}

// services returns those that a job has called in some epochs. It may have given them the session's address.
func (s *Session) services(ctx context.Context, job uint64, in epochs) ([]uint64, error) {
	caller, err := s.client.Job(ctx, job)
	if err != nil || len(caller.GetSpec().GetLinks()) == 0 {
		return nil, unlessHidden(err)
	}
	called := map[uint64]bool{}
	err = s.readLog(ctx, job, in, []string{"sent"}, func(_ *reprisev1.Block, record *reprisev1.Record) bool {
		// A service is older than its callers, which tells a call from an answer.
		if to := uint64(model.CellID(record.GetSent().GetCell()).Job()); to != 0 && to < job {
			called[to] = true
		}
		return len(called) < len(caller.Spec.Links)
	})
	return slices.Sorted(maps.Keys(called)), err
}
