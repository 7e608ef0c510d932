package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/loops"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

const (
	mostLoops, longestLoopRun = 100_000, 24 * time.Hour
	parallelLoopCalls         = 256
	loopsReplayed             = 4
	loopExamples              = 5
)

// LoopReport is the outcome of RunLoops. workloads/README.md defines its figures.
type LoopReport struct {
	Seed           uint64  `json:"seed"`
	Jobs           int     `json:"jobs"`
	Iterations     uint64  `json:"iterations"`
	IterationsPerS float64 `json:"iterations_per_s"`
	P50MS          Millis  `json:"iteration_p50_ms"`
	P99MS          Millis  `json:"iteration_p99_ms"`
	LongestMS      Millis  `json:"longest_stall_ms"`
	Usage
	WrongJobs int      `json:"wrong_jobs"`
	Examples  []string `json:"examples,omitempty"`
}

// WriteText writes the report for people.
func (r *LoopReport) WriteText(out io.Writer) error {
	w := newTable(out)
	fmt.Fprintf(w, "load\t%.0f iterations/s in %d jobs, with seed %d\n", r.IterationsPerS, r.Jobs, r.Seed)
	fmt.Fprintf(w, "iteration\tp50 %s ms, p99 %s ms, longest %s ms\n", r.P50MS, r.P99MS, r.LongestMS)
	fmt.Fprintf(w, "system\t%.2f cores (%.2f in journal nodes), %.0f MB at peak\n", r.SystemCores, r.JournalCores, r.PeakMemoryMB)
	fmt.Fprintf(w, "generator\t%.2f cores\n", r.GeneratorCores)
	fmt.Fprintf(w, "journal\t%.1f MB/s (%.1f carried)\n", r.JournalBytesPerS/1e6, r.CarriedBytesPerS/1e6)
	fmt.Fprintf(w, "wrong jobs\t%d\n", r.WrongJobs)
	for _, example := range r.Examples {
		fmt.Fprintf(w, "\t%s\n", example)
	}
	return w.Flush()
}

// RunLoops runs the closed-loop benchmark. Of the options it uses those that choose the cluster. A wrong job is in the report, and is no error.
func RunLoops(ctx context.Context, o Options, plan loops.Plan) (report *LoopReport, err error) {
	switch {
	case plan.Jobs < 1 || plan.Jobs > mostLoops:
		return nil, fmt.Errorf("--jobs must be from 1 to %d", mostLoops)
	case plan.Duration < time.Second || plan.Duration > longestLoopRun:
		return nil, fmt.Errorf("--duration must be from 1 to %.0f seconds", longestLoopRun.Seconds())
	case plan.DeviceTime < 0 || plan.DeviceTime > maxDelay:
		return nil, fmt.Errorf("--device-time must be from 0 to %v", maxDelay)
	}
	err = onCluster(ctx, &o, func(r *run) (passed bool, err error) {
		report, err = r.runLoops(ctx, plan, loops.Program)
		return err == nil && report.WrongJobs == 0, err
	})
	return report, err
}

// loopJob is a loop with its job.
type loopJob struct {
	provider *loops.Provider
	loop     *loops.Loop
	owner    *client.Client
	id       uint64
	wrong    error
}

func (r *run) runLoops(ctx context.Context, plan loops.Plan, program string) (_ *LoopReport, err error) {
	plan.Run = "loops-" + strings.ToLower(rand.Text()[:6])
	api, providers := r.cluster.api.RetryingFor(clusterWait), loops.NewProviders(&plan)
	researchers, err := load.Enrol(ctx, api, plan.Jobs)
	if err != nil {
		return nil, err
	}
	var jobs []*loopJob
	for _, p := range providers {
		if err := r.cluster.addAgent(p.Name, p, errorLog(r.Progress)); err != nil {
			return nil, err
		}
		for _, l := range p.Loops {
			jobs = append(jobs, &loopJob{provider: p, loop: l, owner: researchers[len(jobs)]})
		}
	}
	defer func() {
		if err != nil && !r.cluster.owned {
			r.cancelLoops(context.WithoutCancel(ctx), jobs)
		}
	}()
	if err := r.startLoops(ctx, plan.Run, providers, jobs, program); err != nil {
		return nil, err
	}

	r.say("running %d loops for %v, with seed %d", plan.Jobs, plan.Duration, plan.Seed)
	zero := time.Now()
	for _, p := range providers {
		p.Begin(zero)
	}
	r.meter = &meter{api: api, nodes: map[string]*metered{}, sites: &r.cluster.siteUsages}
	if err := r.meter.run(ctx, zero.Add(plan.WarmUp()), zero.Add(plan.Duration)); err != nil {
		return nil, err
	}
	if err := r.checkLoops(ctx, jobs, plan.Seed); err != nil {
		return nil, err
	}
	return newLoopReport(&plan, providers, jobs, r.meter.usage), nil
}

// startLoops returns once every device has its first command.
func (r *run) startLoops(ctx context.Context, name string, providers []*loops.Provider, jobs []*loopJob, program string) error {
	r.say("submitting the jobs")
	err := poll(ctx, "the devices to be listed", func() (bool, error) {
		list, err := client.Call(ctx, r.cluster.api, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		up := slices.DeleteFunc(list.GetDevices(), func(d *reprisev1.Device) bool { return d.Down || !strings.HasPrefix(d.Name, name) })
		return len(up) == len(jobs), err
	})
	if err != nil {
		return err
	}
	err = eachLoop(ctx, jobs, func(ctx context.Context, j *loopJob) error {
		req, err := j.loop.Submission(program)
		if err != nil {
			return err
		}
		job, err := load.Submit(ctx, j.owner, req, load.RoomPatience)
		if j.id = job.GetId(); client.Final(job.GetState()) {
			return fmt.Errorf("job %d is %v: %v: %s", job.Id, job.State, job.Reason, job.Error)
		}
		return err
	})
	if err != nil {
		return err
	}
	return poll(ctx, "every job's first command", func() (bool, error) {
		return !slices.ContainsFunc(providers, func(p *loops.Provider) bool { return !p.Ready() }), nil
	})
}

// checkLoops waits for the jobs' ends and checks them. It also replays a few.
func (r *run) checkLoops(ctx context.Context, jobs []*loopJob, seed uint64) error {
	r.say("checking the jobs")
	ending, cancel := context.WithTimeout(ctx, clusterWait)
	defer cancel()
	err := eachLoop(ending, jobs, func(ctx context.Context, j *loopJob) error {
		job, err := j.owner.Wait(ctx, j.id)
		if err != nil {
			return fmt.Errorf("waiting for job %d to end: %w", j.id, err)
		}
		j.wrong = j.provider.Check(j.loop, job)
		return nil
	})
	if err != nil {
		return err
	}
	sample := min(loopsReplayed, len(jobs))
	return eachLoop(ctx, jobs[seed%uint64(len(jobs)-sample+1):][:sample], func(ctx context.Context, j *loopJob) error {
		verdict, err := j.owner.ReplayJob(ctx, j.id, nil)
		if err == nil && (len(verdict.Divergences) > 0 || verdict.EpochsVerified == 0) {
			j.wrong = errors.Join(j.wrong, fmt.Errorf("the replay of job %d verified %d epochs, and found %v", j.id, verdict.EpochsVerified, verdict.Divergences))
		}
		return err
	})
}

// cancelLoops cancels the jobs that a failed run has left, as far as the cluster lets it.
func (r *run) cancelLoops(ctx context.Context, jobs []*loopJob) {
	r.say("cancelling the jobs that are left")
	_ = eachLoop(ctx, jobs, func(ctx context.Context, j *loopJob) (err error) {
		if j.id != 0 {
			_, err = r.cluster.api.Cancel(ctx, j.id)
		}
		return err
	})
}

func eachLoop(ctx context.Context, jobs []*loopJob, do func(context.Context, *loopJob) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLoopCalls)
	for _, j := range jobs {
		group.Go(func() error { return do(ctx, j) })
	}
	return group.Wait()
}

func poll(ctx context.Context, what string, test func() (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, clusterWait, fmt.Errorf("waited %v for %s", clusterWait, what))
	defer cancel()
	for {
		if done, err := test(); done || err != nil {
			return err
		}
		if err := sleep(ctx, statusPoll); err != nil {
			return err
		}
	}
}

func newLoopReport(plan *loops.Plan, providers []*loops.Provider, jobs []*loopJob, usage Usage) *LoopReport {
	var all waits.Timeline
	for _, p := range providers {
		p.AddWaits(&all)
	}
	report := &LoopReport{
		Seed: plan.Seed, Jobs: plan.Jobs, Usage: usage,
		Iterations: all.Count(), IterationsPerS: round(float64(all.Count())/(plan.Duration-plan.WarmUp()).Seconds(), 0),
		P50MS: ms(all.Percentile(0.5)), P99MS: ms(all.Percentile(0.99)), LongestMS: ms(all.Longest()),
	}
	for _, j := range jobs {
		if j.wrong == nil {
			continue
		}
		if report.WrongJobs++; len(report.Examples) < loopExamples {
			report.Examples = append(report.Examples, j.wrong.Error())
		}
	}
	return report
}
