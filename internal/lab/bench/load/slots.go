package load

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// A slot's jobs fall due by the run's clock alone. No call waits for another's answer, but that a job is
// finished only once it is accepted. So a slow cluster is offered as many starts as a quick one.

// occupant is a slot's latest job.
type occupant struct {
	*tracked
	*start
	replaces *tracked
	// turns is nil once it has had its turn to be submitted.
	turns chan<- struct{}
}

// occupy replaces a slot's job whenever its time is up or it is terminated, until the end of the run.
// A job whose life is over before it gets its turn is dropped, and has waited for ever.
func (r *roster) occupy(ctx context.Context, s *slot) error {
	calls, ctx := errgroup.WithContext(ctx)
	lifetime := float64(workload.Seconds(r.plan.Classes[s.class].LifetimeS))
	job := occupant{tracked: s.current.Load(), start: new(start)}
	launch := func() {
		sent := job
		job.turns = nil
		calls.Go(func() error { return r.begin(ctx, s, sent) })
	}
	for lives := s.random.Float64(); ; {
		ends := r.plan.Duration()
		if lifetime > 0 {
			ends = min(ends, r.plan.LifeEnd(job.due, time.Duration(lives*lifetime)))
		}
		var replaces *tracked
		select {
		case <-ctx.Done():
			return calls.Wait()
		case job.turns <- struct{}{}:
			launch()
			continue
		case <-time.After(ends - r.clock.now()):
		case ends = <-s.churn:
		case <-job.terminated:
			ends, replaces = r.clock.now(), job.tracked
		}
		if ends >= r.plan.Duration() {
			break
		}
		old := job.tracked
		job, lives = occupant{r.draft(s, replaces), &start{ends, waits.Infinite}, replaces, r.starting}, 0.5+s.random.Float64()
		s.starts = append(s.starts, job.start)
		if replaces == nil && old.half.Swap(true) {
			calls.Go(func() error { return r.retire(ctx, old) })
		}
		select {
		case job.turns <- struct{}{}: // even if its life is over already
			launch()
		default:
		}
	}
	if job.turns != nil && enter(ctx, job.turns) == nil {
		launch()
	}
	return calls.Wait()
}

func enter(ctx context.Context, turns chan<- struct{}) error {
	select {
	case turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// begin submits a job that has its turn, and finishes it if its time is up by then.
func (r *roster) begin(ctx context.Context, s *slot, job occupant) error {
	err := r.submit(ctx, s, job.tracked, job.replaces)
	job.wait = r.clock.now() - job.due
	if <-r.starting; err != nil || !job.half.Swap(true) {
		return err
	}
	return r.retire(ctx, job.tracked)
}

func (r *roster) retire(ctx context.Context, job *tracked) error {
	if err := enter(ctx, r.finishing); err != nil {
		return err
	}
	defer func() { <-r.finishing }()
	return r.finish(ctx, job)
}

func (r *roster) finish(ctx context.Context, job *tracked) error {
	job.Finished = true
	if _, err := r.as(job).Finish(ctx, job.ID); err != nil {
		return fmt.Errorf("finishing job %d: %w", job.ID, err)
	}
	return nil
}
