package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

const (
	// The hog's messages go to so many jobs of its own.
	floodedJobs    = 64
	floodedProgram = "def main(args):\n    x = 0\n    while True:\n        recv()\n        for i in range(100):\n            x += i\n"
)

// playHog fails if one request gets two jobs.
func (g *Generator) playHog(ctx context.Context, e workload.Event) (err error) {
	researcher, err := grant(ctx, g.operator, "hog")
	if err != nil {
		return err
	}
	order := &hog.Order{Researcher: researcher.Config(), Name: rand.Text(), PerS: e.Arg, Until: time.Now().Add(e.End() - g.clock.now())}
	defer func() {
		for _, job := range order.Jobs {
			_, failure := researcher.Cancel(ctx, job)
			err = errors.Join(err, failure)
		}
	}()
	for e.Kind == workload.HogMessages && len(order.Jobs) < floodedJobs {
		job, err := researcher.Submit(ctx, &reprisev1.SubmitRequest{Source: floodedProgram})
		if err != nil {
			return err
		}
		order.Jobs = append(order.Jobs, job.Id)
	}
	requests, err := order.Run(ctx, g.Binary)
	g.note(func(o *Outcome) { o.Hog = new(order.Tally(requests)) })
	for _, r := range requests {
		if len(r.Jobs) > 1 {
			return fmt.Errorf("the repeats of one request gave the jobs %v", r.Jobs)
		}
	}
	return err
}
