// Package bench runs a workload of workloads/FORMAT.md against a cluster, checks
// the run and reports on it. It uses the cluster only as researchers, device
// providers and an operator do.
//
// Package workload reads the file, traffic defines the job and its inputs, load
// offers them, nodefault fails nodes meanwhile, and check judges the result with
// the answers of oracle. Package loops is the load of a second benchmark, of closed loops.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/replay"
)

// Options say what to run, and where.
type Options struct {
	Workload *workload.Workload
	// Binary is the reprise executable, and ReplayWorker the arguments that make it a replay worker.
	Binary       string
	ReplayWorker []string

	// Cluster is the folder of a running cluster's configuration. Without it, one of that Shape is started.
	Cluster string
	Shape   local.Shape
	// Dir keeps the started cluster's files. Without it, they are temporary.
	Dir string

	// NodeFaults injects the workload's node faults into a started cluster.
	NodeFaults bool
	// StruckLane is the lane whose leader the faults of a journal node strike.
	StruckLane uint
	// StrikeZone has each node fault strike all of its victim's zone.
	StrikeZone bool
	// SlowBy is what a slow node adds to all that it sends. 0 is the workload format's 200 ms.
	SlowBy time.Duration
	// RoundTrip is added between all the nodes, agents and clients of a started cluster, until the load ends.
	RoundTrip time.Duration
	// OutsideFaults says that something else is making nodes fail.
	OutsideFaults bool
	// ReplayWorkers is how many processes replay the grid. With 0, the sites do, or else this process on a worker for each core.
	ReplayWorkers int
	// Sites is how many other machines run the providers, each through ServeSite, and Listen is where they join.
	Sites  int
	Listen string
	FloorOptions
	// Progress takes a line for each stage.
	Progress io.Writer
}

const (
	maxDelay = 10 * time.Second
	// latePatience is how long the checks wait in vain for missing replies, before those count as never coming.
	latePatience = 30 * time.Second
)

// run is one benchmark in progress.
type run struct {
	*Options
	cluster  *cluster
	meter    *meter
	evidence check.Evidence
	floor    flooring

	injected       []NodeFaultReport
	replayWorkers  int
	replayMachines []replay.Machine
	replaySpeedup  float64

	// Tests set these.
	latePatience time.Duration
	wrap         func(agent.Driver) agent.Driver
}

// Run runs a benchmark. A failed check is in the report, and is no error.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	if o.Cluster != "" && o.NodeFaults {
		return nil, errors.New("node faults can be injected only into a cluster that the benchmark starts; inject them yourself, and pass --outside-faults")
	}
	if o.SlowBy > 0 && !o.NodeFaults {
		return nil, errors.New("--slow-by is the delay of a slow node fault, so it needs --node-faults")
	}
	if o.StruckLane > 0 && !o.NodeFaults {
		return nil, errors.New("--strike-lane aims node faults, so it needs --node-faults")
	}
	if o.StrikeZone && (!o.NodeFaults || o.Shape.Zones == 0) {
		return nil, errors.New("--strike-zone widens node faults to a zone, so it needs --node-faults and --zones")
	}
	if o.Sites < 0 || o.Sites > replay.MaxMachines || o.Sites > 0 && o.Cluster == "" {
		return nil, fmt.Errorf("--sites needs --cluster, and must be from 1 to %d", replay.MaxMachines)
	}
	if err := o.checkFloor(); err != nil {
		return nil, err
	}
	err = onCluster(ctx, &o, func(r *run) (passed bool, err error) {
		if o.StruckLane > uint(r.cluster.Lanes) {
			return false, fmt.Errorf("--strike-lane must be from 0 to %d, the cluster's last lane", r.cluster.Lanes)
		}
		defer r.floor.close()
		if err := r.offer(ctx); err != nil {
			return false, err
		}
		if r.cluster.faults != nil {
			r.cluster.faults.EndDelays()
		}
		if err := r.preview(); err != nil {
			return false, err
		}
		if report, err = r.judge(ctx); err == nil {
			err = r.timeStoppedFloor(ctx)
			report.Floors = r.floor.report
		}
		return err == nil && report.ChecksFailed == 0, err
	})
	return report, err
}

// onCluster runs a benchmark on the cluster that the options choose, and clears up afterwards.
func onCluster(ctx context.Context, o *Options, benchmark func(*run) (passed bool, _ error)) (err error) {
	if min(o.SlowBy, o.RoundTrip) < 0 || max(o.SlowBy, o.RoundTrip) > maxDelay {
		return fmt.Errorf("--slow-by and --round-trip must be from 0 to %v", maxDelay)
	}
	dir, passed := o.Dir, false
	if o.Cluster == "" && dir == "" {
		if dir, err = os.MkdirTemp("", "reprise-bench-"); err != nil {
			return err
		}
		defer func() {
			failed := ctx.Err() == nil && (err != nil || !passed)
			if failed {
				fmt.Fprintf(o.Progress, "the nodes' logs are kept in %s\n", dir)
			}
			err = errors.Join(err, discard(dir, failed))
		}()
	}
	r := &run{Options: o}
	if r.cluster, err = openCluster(ctx, o, dir); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.close()) }()
	passed, err = benchmark(r)
	return errors.Join(err, r.cluster.casualties())
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

// offer runs the load, and leaves the evidence of it.
func (r *run) offer(ctx context.Context) (err error) {
	if r.cluster.owned {
		// With a thread for each core, this process would take them all from the nodes in a burst, and spin on them when calm.
		const leastThreads = 12
		threads := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(threads, max(leastThreads, 3*threads/8)))
		defer runtime.GOMAXPROCS(threads)
	}
	api := r.cluster.api
	plan := traffic.NewPlan(r.Workload, "bench-"+strings.ToLower(rand.Text()[:6]))
	if r.Sites > 0 {
		r.say("waiting for %d sites at %s", r.Sites, r.Listen)
		if err := r.cluster.awaitSites(ctx, r.Listen, r.Sites); err != nil {
			return err
		}
	}
	generator := load.New(plan, api, r.cluster.sites...)
	r.cluster.generator, generator.Binary = generator, r.Binary
	for provider := 0; provider < plan.Providers && r.Sites == 0; provider++ {
		driver := generator.Driver(provider)
		if r.wrap != nil {
			driver = r.wrap(driver)
		}
		if err := r.cluster.addAgent(plan.ProviderName(provider), driver, errorLog(r.Progress)); err != nil {
			return err
		}
	}
	r.meter = &meter{api: api.RetryingFor(clusterWait), nodes: map[string]*metered{}, sites: &r.cluster.siteUsages}
	r.evidence = check.Evidence{Plan: plan, NodeFaults: r.NodeFaults || r.OutsideFaults}
	r.evidence.Fates = func(ctx context.Context, missing []load.Unanswered) ([]load.Fate, error) {
		return generator.Fates(ctx, missing, cmp.Or(r.latePatience, latePatience))
	}
	r.say("submitting the first jobs")
	r.evidence.Outcome, err = generator.Run(ctx, load.Hooks{Ready: r.checkpoint, Running: r.accompany})
	if err != nil && !r.cluster.owned && r.StopNodes == nil {
		r.say("cancelling the jobs that are left")
		generator.Abandon(context.WithoutCancel(ctx))
	}
	return err
}

// checkpoint takes the checkpoint that the sixth check replays from, and readies the floor.
func (r *run) checkpoint(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clusterWait)
	defer cancel()
	epoch, err := operator.Checkpoint(ctx, r.cluster.api)
	if err != nil {
		return fmt.Errorf("taking a checkpoint: %w", err)
	}
	r.evidence.Grid.From = uint64(epoch)
	return r.openFloor(ctx)
}

// accompany meters the cluster and injects the node faults while the clock runs.
func (r *run) accompany(ctx context.Context, zero time.Time) error {
	w := r.Workload
	r.say("offering %.0f messages/s from %.0f inputs/s for %g s", w.MessagesPerS(), w.InputsPerS(), w.DurationS)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.meter.run(ctx, zero.Add(w.WarmUp()), zero.Add(w.Duration())) })
	group.Go(func() error { return r.timeFloor(ctx, zero) })
	if r.NodeFaults {
		group.Go(func() error { return r.injectFaults(ctx, zero) })
	}
	defer r.say("finishing the jobs")
	return group.Wait()
}

func (r *run) injectFaults(ctx context.Context, zero time.Time) error {
	for i, f := range r.Workload.NodeFaults {
		if err := sleep(ctx, time.Until(zero.Add(f.Start()))); err != nil {
			return err
		}
		status, err := awaitStatus(ctx, r.cluster.api, "its status", func(*reprisev1.GetClusterResponse) bool { return true })
		if err != nil {
			return err
		}
		id := r.victim(i, status)
		name, struck := id.String(), []model.NodeID{id}
		if r.StrikeZone {
			name, struck = r.cluster.ZoneMates(id)
		}
		r.injected = append(r.injected, NodeFaultReport{
			Kind: f.Kind, Node: name, Role: roleOf(id, status), Target: f.Target,
			Period: workload.Period{AtS: round(time.Since(zero).Seconds(), 3), ForS: f.ForS},
		})
		r.say("%s", &r.injected[len(r.injected)-1])
		during, cancel := context.WithTimeout(ctx, workload.Seconds(f.ForS))
		err = r.cluster.faults.Inject(during, f.Kind, struck...)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) victim(fault int, status *reprisev1.GetClusterResponse) model.NodeID {
	name := status.Lanes[r.StruckLane].Leader
	switch r.Workload.NodeFaults[fault].Target {
	case workload.RandomNode:
		return r.cluster.drawn[fault]
	case workload.BusiestNode:
		name = r.meter.busiest()
	}
	if id, err := model.ParseNode(name); err == nil {
		return id
	}
	return r.cluster.Nodes()[0]
}

func roleOf(id model.NodeID, status *reprisev1.GetClusterResponse) string {
	if id.Role() == model.Worker {
		return "worker"
	}
	var led []string
	for lane, s := range status.Lanes {
		if s.Leader == id.String() {
			led = append(led, strconv.Itoa(lane))
		}
	}
	if len(led) == 0 {
		return "follower"
	}
	return "leader of lane " + strings.Join(led, ", ")
}

// preview shows the waits before the checks, which take long after a large run. Only they can tell which missing replies were owed.
func (r *run) preview() error {
	o := r.evidence.Outcome
	early := &Report{Usage: r.meter.usage, Floors: r.floor.report, DeviceIdleShare: share(o.Idle, o.Results), TelemetryLagMS: ms(o.TelemetryLag)}
	early.addWaits(&r.evidence, r.injected)
	r.say("not yet checked, and without %d inputs that were rejected or had no reply:", len(o.Unanswered))
	table := newTable(r.Progress)
	early.writeMeasured(table)
	return table.Flush()
}

// judge completes the evidence, and checks it.
func (r *run) judge(ctx context.Context) (*Report, error) {
	began := time.Now()
	last, err := awaitStatus(ctx, r.cluster.api, "every lane to have a leader", allLed)
	if err != nil {
		return nil, err
	}
	r.evidence.Through = last.Epoch
	verified := func(status *reprisev1.GetClusterResponse) bool { return status.VerifiedEpoch >= last.Epoch }
	if _, err := awaitStatus(ctx, r.cluster.api, "the last epoch to be verified", verified); err != nil {
		return nil, err
	}
	r.countReplayWorkers(last)
	r.replayGrid(ctx, r.cluster.history())
	r.say("checking the logs")
	r.evidence.Progress, r.evidence.Inspect = r.Progress, r.cluster.api.Inspect
	if r.evidence.Logs, err = r.cluster.spreadLogs(); err != nil {
		return nil, err
	}
	verdict, err := check.Run(ctx, &r.evidence)
	if err != nil {
		return nil, err
	}
	report := newReport(&r.evidence, verdict, r.injected)
	report.Usage, report.ReplaySpeedup = r.meter.usage, round(r.replaySpeedup, 1)
	report.WorkPerMessage = report.WorkPerS.per(report.MessagesPerS, 3)
	report.Covered.ReplayWorkers, report.Covered.CheckingS = r.replayWorkers, round(time.Since(began).Seconds(), 1)
	return report, nil
}

// countReplayWorkers picks a number that differs from the live one.
func (r *run) countReplayWorkers(status *reprisev1.GetClusterResponse) {
	liveWorkers := map[string]bool{}
	for _, lane := range status.Lanes[1:] {
		for _, shard := range lane.Shards {
			for _, worker := range shard.Workers {
				liveWorkers[worker] = true
			}
		}
	}
	sites := r.Sites
	if sites == len(liveWorkers) {
		sites-- // A load that needs sites is too large to replay here.
	}
	if r.ReplayWorkers == 0 && sites > 0 {
		r.replayWorkers, r.replayMachines = sites, r.cluster.replayMachines()[:sites]
		return
	}
	if r.replayWorkers = r.ReplayWorkers; r.replayWorkers == 0 {
		r.replayWorkers = runtime.GOMAXPROCS(0)
	}
	if r.replayWorkers == len(liveWorkers) {
		r.replayWorkers++
	}
}

func (r *run) replayGrid(ctx context.Context, source history.Source) {
	grid, began := &r.evidence.Grid, time.Now()
	what := "workers"
	if len(r.replayMachines) > 0 {
		what = "sites"
	}
	r.say("replaying epochs %d to %d on %d %s", grid.From+1, r.evidence.Through, r.replayWorkers, what)
	options := replay.Options{
		From: model.Epoch(grid.From), Through: model.Epoch(r.evidence.Through), Workers: r.replayWorkers, WithoutCarried: true,
	}
	if len(r.replayMachines) > 0 {
		// Each site has the cluster's configuration, so the origin need say nothing.
		options.Machines, options.Origin = r.replayMachines, []byte{}
	} else if r.ReplayWorkers > 0 {
		options.Command = append([]string{r.Binary}, r.ReplayWorker...)
	}
	result, err := replay.Grid(ctx, source, options)
	if grid.Err = err; err == nil {
		grid.EpochsVerified, grid.Divergence = result.EpochsVerified, result.Divergence
		// The quiet time before and after the load would flatter the figure.
		r.replaySpeedup = min(result.LogicalTime, r.Workload.Duration()).Seconds() / time.Since(began).Seconds()
		r.say("replayed them in %.1f s, in %d stretches, with %.0f MB sent between sites",
			time.Since(began).Seconds(), result.Stretches, float64(result.DirectBytes)/1e6)
	}
}
