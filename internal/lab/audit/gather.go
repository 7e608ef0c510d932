package audit

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	remote "github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// lastCrossings is how long the answers to ended jobs get to be stamped.
	lastCrossings = time.Second
	replayedJobs  = 20
	// gatherLimit ends a reading that waits for something that will never be saved. A longer run gets as long as it took.
	gatherLimit = 10 * time.Minute
)

// replayWorkers has the size of each replay of the grid. The first starts at the beginning.
var replayWorkers = []int{3, 1, 7, 400}

// gather reads back what the cluster has kept, as an operator can.
func (r *run) gather(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, max(gatherLimit, r.recorder.Now()))
	defer cancel()
	load.Sleep(ctx, lastCrossings)
	last, err := r.checkpoint(ctx)
	if err == nil {
		err = r.stage.Settle(ctx)
	}
	if err != nil {
		return err
	}
	t := r.recorder.Trace()
	r.say("reading the logs through epoch %d from every node", last)
	log, err := r.stage.Load.ReadBack(ctx, t.FirstEpoch, last)
	if err != nil {
		return fmt.Errorf("reading the logs: %w", err)
	}
	r.recorder.Edit(func(t *trace.Trace) { t.LastEpoch, t.Log = last, log })
	r.recorder.Must(trace.Telemetry, "following the logs to the end", r.stage.Load.AwaitTails(ctx, last))

	var catalogs []trials.Catalog
	for _, direct := range r.cluster.direct {
		catalogs = append(catalogs, remote.Dial(direct.HTTP(), slices.Concat(direct.Endpoints(), r.cluster.endpoints())))
	}
	trials.Catalogs(ctx, r.recorder, r.cluster.api, catalogs)

	source := r.source()
	if err := findInputs(ctx, source, t); err != nil {
		return fmt.Errorf("reading the journal: %w", err)
	}
	checkpoints, err := source.Checkpoints(ctx)
	if err != nil {
		return err
	}
	r.say("replaying")
	t.Replays = append(r.replayGrid(ctx, source, checkpoints), r.replayJobs(ctx)...)
	for _, fault := range r.chooseFaults() {
		r.say("replaying without fault %d (%v, %d jobs affected)", fault.Id, fault.Reason, len(fault.Affected))
		t.WhatIfs = append(t.WhatIfs, whatIf(ctx, source, checkpoints, fault, last)...)
	}
	return nil
}

func (r *run) source() history.Source {
	return remote.Dial(r.cluster.api.HTTP(), r.cluster.endpoints())
}

// findInputs looks for each input in the journal itself, where its epoch is that of the last marker before it.
func findInputs(ctx context.Context, source history.Source, t *trace.Trace) error {
	head, err := source.Head(ctx)
	if err != nil {
		return err
	}
	// Another audit of the same cluster may use the same tags.
	type name struct {
		job uint64
		tag int64
	}
	byName := map[name]*trace.Input{}
	for _, in := range t.Inputs {
		byName[name{in.Job, in.Tag}], in.Epochs = in, nil
	}
	for lane := 1; lane < len(head.Topology.Lanes); lane++ {
		var epoch uint64
		err := source.Lane(ctx, model.LaneID(lane), model.Epoch(t.FirstEpoch), model.Epoch(t.LastEpoch), false, func(inputs []byte) error {
			for in := range model.Inputs(inputs) {
				if in.Kind == model.KindMarker {
					epoch = uint64(in.Epoch)
				}
				for body := in.Body; len(body) > 0 && (in.Kind == model.KindClient || in.Kind == model.KindResults); {
					var item model.Item
					n, err := item.Read(body)
					if err != nil {
						return err
					}
					body = body[n:]
					if sent := byName[name{uint64(in.Cell.Job()), item.Tag}]; sent != nil {
						sent.Epochs = append(sent.Epochs, epoch)
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) replayGrid(ctx context.Context, source history.Source, checkpoints []model.Epoch) (reruns []trace.Rerun) {
	t := r.recorder.Trace()
	within := slices.DeleteFunc(slices.Clone(checkpoints), func(e model.Epoch) bool { return uint64(e) < t.FirstEpoch-1 || uint64(e) >= t.LastEpoch })
	for i, workers := range replayWorkers {
		var from model.Epoch
		if i > 0 && len(within) > 0 {
			from = within[r.random.IntN(len(within))]
		} else if r.Cluster != "" {
			from = checkpointBefore(checkpoints, t.FirstEpoch) // Its beginning may lie years back.
		}
		rerun := trace.Rerun{From: uint64(from), Workers: workers}
		if report, err := replay.Grid(ctx, source, replay.Options{From: from, Through: model.Epoch(t.LastEpoch), Workers: workers}); err != nil {
			rerun.Problem = err.Error()
		} else if rerun.Epochs, rerun.Hash = report.EpochsVerified, hex.EncodeToString(report.Hash[:]); report.Divergence != nil {
			rerun.Problem = report.Divergence.String()
		}
		reruns = append(reruns, rerun)
	}
	return reruns
}

func (r *run) replayJobs(ctx context.Context) (reruns []trace.Rerun) {
	jobs := r.recorder.Trace().Jobs
	for _, i := range r.random.Perm(len(jobs))[:min(replayedJobs, len(jobs))] {
		verdict, err := r.cluster.api.ReplayJob(ctx, jobs[i].ID, nil)
		rerun := trace.Rerun{Job: jobs[i].ID, Epochs: verdict.GetEpochsVerified()}
		if err != nil || len(verdict.Divergences) > 0 {
			rerun.Problem = fmt.Sprint(verdict.GetDivergences(), err)
		}
		reruns = append(reruns, rerun)
	}
	return reruns
}

// chooseFaults takes the logged faults of each reason in turn: first the largest, and then any.
func (r *run) chooseFaults() []*reprisev1.Fault {
	var all []*reprisev1.Fault
	for _, e := range r.recorder.Trace().Log {
		if f := e.Record.GetFault(); len(f.GetAffected()) > 0 {
			all = append(all, f)
		}
	}
	r.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if len(all) > 0 {
		largest := slices.Index(all, slices.MaxFunc(all, func(a, b *reprisev1.Fault) int { return cmp.Compare(a.Revoked, b.Revoked) }))
		all[0], all[largest] = all[largest], all[0]
	}
	turns, taken := map[uint64]int{}, map[reprisev1.Reason]int{}
	for _, f := range all {
		turns[f.Id] = taken[f.Reason]
		taken[f.Reason]++
	}
	slices.SortStableFunc(all, func(a, b *reprisev1.Fault) int { return cmp.Compare(turns[a.Id], turns[b.Id]) })
	return all[:min(r.WhatIfs, len(all))]
}

func checkpointBefore(checkpoints []model.Epoch, epoch uint64) model.Epoch {
	if after, _ := slices.BinarySearch(checkpoints, model.Epoch(epoch)); after > 0 {
		return checkpoints[after-1]
	}
	return 0
}

func whatIf(ctx context.Context, source history.Source, checkpoints []model.Epoch, fault *reprisev1.Fault, last uint64) (verdicts []trace.WhatIf) {
	for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
		verdict := trace.WhatIf{Fault: fault.Id, Test: int(test)}
		options := replay.WhatIfOptions{Test: test, From: checkpointBefore(checkpoints, fault.Epoch), Through: model.Epoch(last)}
		if containment, err := replay.WhatIf(ctx, source, fault.Id, options); err != nil {
			verdict.Problem = err.Error()
		} else {
			verdict.Compared = containment.Compared
			for _, change := range containment.Breaches() {
				verdict.Breaches = append(verdict.Breaches, uint64(change.Job))
			}
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}
