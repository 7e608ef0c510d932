package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// play carries out the part of an event that is not the providers' or the clients' own.
func (g *Generator) play(ctx context.Context, index int) {
	e, random := g.plan.Events[index], draws(g.plan.Workload, drawEvents, index<<24)
	if !g.clock.until(ctx, e.Start()) {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	evenly := func(n int, do func(i int, due time.Duration)) {
		for i := range n {
			due := e.Start() + (e.End()-e.Start())*time.Duration(i)/time.Duration(n)
			if !g.clock.until(ctx, due) {
				return
			}
			do(i, due)
		}
	}
	own := func(i int) *rand.Rand { return draws(g.plan.Workload, drawEvents, index<<24|(i+1)) }
	switch count := int(math.Ceil(e.Arg)); e.Kind {
	case workload.Outage:
		g.roster.markScope(int(e.Arg))
	case workload.Churn:
		slots := g.roster.where(func(c *workload.Class) bool { return c.LifetimeS > 0 })
		order := random.Perm(len(slots))
		evenly(int(math.Round(e.Arg*float64(len(slots)))), func(i int, due time.Duration) {
			select {
			case slots[order[i]].churn <- due:
			default: // it is being replaced already
			}
		})
	case workload.Readers:
		reading, stop := context.WithTimeout(ctx, e.End()-g.clock.now())
		defer stop()
		for i := range count {
			tasks.Go(func() { g.read(reading, own(i), i%2 == 1) })
		}
		tasks.Wait()
	case workload.Replay:
		evenly(count, func(i int, _ time.Duration) { tasks.Go(func() { g.replayOne(ctx, own(i)) }) })
	case workload.HogStarts, workload.HogMessages:
		if err := g.playHog(ctx, e); err != nil {
			g.fail(fmt.Errorf("the hog: %w", err))
		}
	}
}

// read follows the telemetry of one random job after another, from now on.
// A stalled reader stays connected, but takes only the first response.
func (g *Generator) read(ctx context.Context, random *rand.Rand, stalled bool) {
	slots := g.roster.where(func(*workload.Class) bool { return true })
	for ctx.Err() == nil {
		job := slots[random.IntN(len(slots))].current.Load()
		g.roster.mu.Lock()
		req := &reprisev1.LogsRequest{Job: job.ID, FromEpoch: g.roster.epoch, Kinds: []string{"telemetry"}, Follow: true}
		g.roster.mu.Unlock()
		err := g.roster.as(job).Logs(ctx, req, func(response *reprisev1.LogsResponse) error {
			for _, block := range response.Blocks {
				for _, record := range block.Records {
					g.readRecords.Add(uint64(len(record.GetTelemetry().GetInts())))
				}
			}
			if stalled {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if err != nil && ctx.Err() == nil {
			g.note(func(o *Outcome) { o.ReadErrors = append(o.ReadErrors, fmt.Errorf("following job %d: %w", job.ID, err)) })
			return
		}
	}
}

// replayOne replays a random finished job, once there is one.
func (g *Generator) replayOne(ctx context.Context, random *rand.Rand) {
	for {
		g.roster.mu.Lock()
		finished := g.roster.succeeded
		g.roster.mu.Unlock()
		if len(finished) > 0 {
			job, began := finished[random.IntN(len(finished))], time.Now()
			verdict, err := g.operator.ReplayJob(ctx, job, nil)
			g.note(func(o *Outcome) { o.Replays = append(o.Replays, Replay{job, time.Since(began), verdict, err}) })
			return
		}
		if g.clock.now() >= g.plan.Duration() || !g.clock.until(ctx, g.clock.now()+progressPoll) {
			return
		}
	}
}

// measureLag times how long the present epoch takes to become readable, in the slowest of one job of each class.
func (g *Generator) measureLag(ctx context.Context) error {
	began := time.Now()
	status, err := client.Call(ctx, g.operator, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return err
	}
	err = inParallel(ctx, g.roster.slots, func(slots []*slot) error {
		req := &reprisev1.LogsRequest{
			Job: slots[0].current.Load().ID, FromEpoch: status.Epoch, ThroughEpoch: status.Epoch, Kinds: []string{"telemetry"}, Follow: true,
		}
		return g.operator.Logs(ctx, req, func(*reprisev1.LogsResponse) error { return nil })
	})
	if err != nil {
		return fmt.Errorf("reading the last epoch's telemetry: %w", err)
	}
	g.note(func(o *Outcome) { o.TelemetryLag = time.Since(began) })
	return nil
}
