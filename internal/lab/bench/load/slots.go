package load

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// A slot's jobs fall due by the run's clock alone. No call waits for another's answer, but that a job is
// finished only once it is accepted. So a slow cluster is offered as many starts as a quick one.

// occupy replaces a slot's job whenever its time is up or it is terminated, until the end of the run.
func (r *roster) occupy(ctx context.Context, s *slot) error {
	calls, ctx := errgroup.WithContext(ctx)
	lifetime := float64(workload.Seconds(r.plan.Classes[s.class].LifetimeS))
	job, due, lives := s.current.Load(), time.Duration(0), s.random.Float64()
	for ; ; lives = 0.5 + s.random.Float64() {
		ends := r.plan.Duration()
		if lifetime > 0 {
			ends = min(ends, r.plan.LifeEnd(due, time.Duration(lives*lifetime)))
		}
		var replaces *tracked
		select {
		case <-ctx.Done():
			return calls.Wait()
		case <-time.After(ends - r.clock.now()):
			due = ends
		case due = <-s.churn:
		case <-job.terminated:
			due, replaces = r.clock.now(), job
		}
		if due >= r.plan.Duration() {
			return calls.Wait()
		}
		old, next, at := job, r.draft(ctx, s, replaces), due
		old.expire()
		if replaces == nil {
			calls.Go(func() error { return r.retire(ctx, old) })
		}
		calls.Go(func() error { return r.start(ctx, s, next, replaces, at) })
		job = next
	}
}

// start submits a job that fell due at some time. If its life is over before it gets a turn, it is dropped, and has waited for ever.
func (r *roster) start(ctx context.Context, s *slot, job, replaces *tracked, due time.Duration) error {
	r.note(func(rates *Rates) { rates.DueStarts.Add(due, 1) })
	defer r.noteStart(job, due)
	if !r.starting.TryAcquire(1) && r.starting.Acquire(job.life, 1) != nil {
		close(job.settled)
		return nil
	}
	defer r.starting.Release(1)
	return r.submit(ctx, s, job, replaces)
}

// retire finishes a job, unless it was dropped.
func (r *roster) retire(ctx context.Context, job *tracked) error {
	if <-job.settled; job.ID == 0 {
		return nil
	}
	if err := r.finishing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.finishing.Release(1)
	return r.finish(ctx, job)
}

func (r *roster) finish(ctx context.Context, job *tracked) error {
	r.mu.Lock()
	job.Finished = true
	r.mu.Unlock()
	if _, err := r.as(job).Finish(ctx, job.ID); err != nil {
		return fmt.Errorf("finishing job %d: %w", job.ID, err)
	}
	return nil
}
