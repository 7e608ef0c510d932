// Package audit checks a cluster of real processes from outside. It loads the cluster
// as researchers and providers do (load), fails its nodes (faults), tries to misuse it
// (trials), writes down all that it sees (trace), and only then checks that against the
// promises (judge). It shares no checking code with the simulator or the benchmark.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/faults"
	"github.com/reprise-grid/reprise/internal/lab/audit/judge"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// calm is the time without faults at the start and the end, and a tenth of it lies between two faults.
const calm = 2 * time.Second

// Options say what to audit, and how.
type Options struct {
	Scenario
	Seed uint64
	// Cluster is the folder of a running cluster, which the audit loads but does not fail.
	Cluster string
	// Otherwise a cluster of that Shape is started in Dir. Its nodes run Binary.
	Shape       local.Shape
	Dir, Binary string
	// Duration is the least time for which the load runs.
	Duration time.Duration
	// WhatIfs is how many logged faults get the two containment tests.
	WhatIfs  int
	Progress io.Writer
}

type run struct {
	*Options
	cluster  cluster
	recorder *trace.Recorder
	random   *rand.Rand
	stage    *faults.Stage
}

// Run carries out an audit. If it had begun, it returns the trace even with an error.
func Run(ctx context.Context, o Options) (t *trace.Trace, err error) {
	for _, name := range o.Faults {
		if err := faults.Check(name); err != nil {
			return nil, err
		}
	}
	r := &run{Options: &o}
	defer func() { err = errors.Join(err, r.cluster.close()) }()
	if err := r.cluster.open(ctx, r.Options); err != nil {
		return nil, err
	}
	err = r.exercise(ctx)
	return r.recorder.Trace(), err
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%5.1fs %s\n", r.recorder.Now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) exercise(ctx context.Context) error {
	r.recorder, r.random = trace.NewRecorder(r.Name, r.Seed).Until(ctx.Done()), rand.New(rand.NewPCG(r.Seed, 0))
	t := r.recorder.Trace()
	first, err := r.checkpoint(ctx)
	if err != nil {
		return err
	}
	t.FirstEpoch = first + 1
	config := load.Config{
		Size: r.Size, Seed: r.Seed, Recorder: r.recorder, API: r.cluster.api, Direct: r.cluster.direct, StartAgent: r.cluster.startAgent,
	}
	r.stage = &faults.Stage{Injector: r.cluster.injector, AgentNodes: r.cluster.agents, Random: r.random, Hold: r.Hold, Rest: calm / 10}
	if r.Cluster == "" {
		config.Simulated, r.stage.Cluster = simulated+"/q0", r.cluster.Cluster
	}
	r.say("starting the load, with seed %d", r.Seed)
	if r.stage.Load, err = load.Start(ctx, config); err != nil {
		return err
	}
	defer r.stage.Load.Close()
	if err := r.disturb(ctx); err != nil {
		return err
	}
	r.say("ending the jobs")
	r.stage.Load.Stop(ctx)
	if slices.ContainsFunc(r.Faults, faults.ForGood) {
		if err := r.cluster.dialSurvivors(); err != nil {
			return err
		}
		r.stage.Load.Direct = r.cluster.direct
	}
	secrets := trials.Access(ctx, r.recorder, r.cluster.api)
	if err := r.gather(ctx); err != nil {
		return err
	}
	trials.Impostors(ctx, r.recorder, r.cluster.api, r.stage.Load.Providers[0].Name, r.cluster.startExtraAgent)
	trials.ForeignResults(ctx, r.recorder, r.cluster.api, r.cluster.offerAsStranger)
	if r.Cluster == "" {
		trials.Secrets(r.recorder, r.cluster.Cluster, append(secrets, r.cluster.api.Config().Token))
	}
	r.stage.Load.Close()
	if r.Cluster == "" {
		r.say("retrying a day late")
		trials.LateRetries(ctx, r.recorder, r.cluster.api, func(ctx context.Context, _ uint64) error { return r.stage.SkipDay(ctx) })
	}
	if r.LoseMajority && r.Cluster == "" {
		r.say("losing a majority")
		trials.LostMajority(ctx, r.recorder, r.cluster.Resolve("lost-majority"), r.Binary)
		r.say("a flood and a dead lane")
		trials.TryDoor(ctx, r.recorder, r.cluster.Resolve("dead-lane"), r.Binary)
		r.say("a recovery and a restore under load")
		trials.Loss{Dir: r.cluster.Resolve("recovery"), Binary: r.Binary}.Try(ctx, r.recorder)
		trials.Loss{Dir: r.cluster.Resolve("restore"), Binary: r.Binary, Restore: true}.Try(ctx, r.recorder)
	}
	if r.Standby && r.Cluster == "" {
		r.say("an agent and its standby")
		(&trials.Standby{Dir: r.cluster.Resolve("standby"), Binary: r.Binary}).Try(ctx, r.recorder)
		r.say("equipment that runs on, behind the provider kit")
		(&trials.Kit{Dir: r.cluster.Resolve("kit"), Binary: r.Binary, Faults: 20, Seed: r.Seed}).Try(ctx, r.recorder)
	}
	t.Complete = ctx.Err() == nil
	r.checkSize()
	return ctx.Err()
}

func (r *run) checkpoint(ctx context.Context) (uint64, error) {
	taken, err := client.CallSlow(ctx, r.cluster.api, time.Second, client.API.Checkpoint, &reprisev1.CheckpointRequest{})
	return taken.GetEpoch(), err
}

func (r *run) disturb(ctx context.Context) error {
	names := slices.Clone(r.Faults)
	if r.Shuffle {
		r.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	load.Sleep(ctx, calm)
	duration := cmp.Or(r.Duration, r.Soak)
	for i, name := range names {
		if r.Soak > 0 && load.Sleep(ctx, duration*time.Duration(i+1)/time.Duration(len(names)+1)-r.recorder.Now()) {
			r.sayGrowth(ctx)
		}
		r.say("%s (%d of %d)", name, i+1, len(names))
		if err := r.stage.Run(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if len(r.Hostile) > 0 {
		trials.Hostile(ctx, r.recorder, r.cluster.api, r.Hostile, r.say)
	}
	if r.Crowd {
		r.say("crowding the workers")
		trials.Crowd(ctx, r.recorder, r.cluster.api, func() error { return r.stage.Run(ctx, "kill:worker") })
	}
	if r.Flood > 0 {
		r.say("overload")
		trials.Overload(ctx, r.recorder, r.cluster.api, r.cluster.direct[0], r.Flood)
	}
	for _, s := range r.Stampedes {
		if s.Fault == "" || r.Cluster == "" {
			r.say("%s", s)
			s.Try(ctx, r.recorder, r.cluster.api, r.Binary, func(fault string) error { return r.stage.Run(ctx, fault) })
		}
	}
	load.Sleep(ctx, max(calm, duration-r.recorder.Now()))
	return r.stage.Settle(ctx)
}

// checkSize records whether the run was as large, and the nodes as small, as the scenario says.
func (r *run) checkSize() {
	t := r.recorder.Trace()
	for node, peak := range t.PeakMemory {
		limit := r.MemoryMiB
		if r.Crowd && config.ID(node).Role() == model.Worker {
			limit = trials.CrowdedMiB
		}
		r.recorder.Try(trace.Limits, fmt.Sprintf("%s, with %d MiB, is within %d", node, peak>>20, limit), true, peak>>20 <= limit)
	}
	if r.Revoked > 0 {
		v := judge.Judge(t)
		r.recorder.Try(trace.Containment, fmt.Sprintf("the largest fault, with %d revocations and %d records, is of the scenario's size", v.MostRevoked, v.MostRecords),
			true, v.MostRevoked >= r.Revoked && v.MostRecords >= r.Records)
	}
}
