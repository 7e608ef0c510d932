package sim

import (
	"bytes"
	"context"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// checkReplay replays the grid without carried bytes, from the start and from a
// checkpoint, and one job alone.
func (w *world) checkReplay(p *past) {
	ctx, src := context.Background(), &source{past: p}
	checkpoints, _ := src.Checkpoints(ctx)
	checkpoints = slices.DeleteFunc(checkpoints, func(e model.Epoch) bool { return e >= p.head.Chained })
	verdict := func(what string, report *replay.Report, err error) {
		switch {
		case err != nil:
			w.violated(Replay, "replaying %s: %v", what, err)
		case report.Divergence != nil:
			w.violated(Replay, "replaying %s after epoch %d: %v", what, report.From, report.Divergence)
		default:
			w.result.Coverage.Epochs += int(report.EpochsVerified)
		}
	}
	report, err := replay.Grid(ctx, src, replay.Options{})
	verdict("the grid", report, err)
	if len(checkpoints) > 0 {
		report, err = replay.Grid(ctx, src, replay.Options{From: pick(w.rand, checkpoints...), Workers: pick(w.rand, 0, 1, 3, 7)})
		verdict("the grid", report, err)
	}
	if job := pick(w.rand, w.client.jobs...).job; study.NeverRan(job) == "" {
		report, err = replay.Job(ctx, journaltest.Seeking{Source: src}, job, replay.JobOptions{})
		verdict("one job", report, err)
	}
}

// checkContainment holds what cells logged against the faults' scopes, and then deletes one fault.
func (w *world) checkContainment(p *past) {
	for _, b := range p.blocks {
		for _, r := range b.records {
			id := r.GetEscalation().GetFault()
			if id != 0 && !slices.ContainsFunc(p.faults, func(f *reprisev1.Fault) bool {
				return f.Id == id && slices.ContainsFunc(f.Affected, func(a *reprisev1.Affected) bool { return a.Job == uint64(b.Cell.Job()) })
			}) {
				w.violated(Containment, "fault %d acted on %s, which is not in its scope", id, b.Cell)
			}
		}
	}
	w.checkEndings(p)
	ordinary := slices.DeleteFunc(slices.Clone(p.faults), func(f *reprisev1.Fault) bool { return f.Reason == reprisev1.Reason_REASON_DIVERGENCE })
	if len(ordinary) > 0 {
		w.result.Coverage.DeviceFaults++
		w.checkWithout(p, pick(w.rand, ordinary...))
	}
}

func (w *world) checkWithout(p *past, fault *reprisev1.Fault) {
	for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
		result, err := replay.WhatIf(context.Background(), &source{past: p}, fault.Id, replay.WhatIfOptions{Test: test})
		if err != nil {
			w.violated(Containment, "deleting fault %d: %v", fault.Id, err)
			return
		}
		if breaches := result.Breaches(); len(breaches) > 0 {
			w.violated(Containment, "test %d: without fault %d, these jobs change: %v", test, fault.Id, breaches)
		}
		w.result.Coverage.Outsiders += result.Compared
	}
}

// checkTelemetry queries one job or the whole grid, through whatever the faults left of the caches.
func (w *world) checkTelemetry(p *past) {
	job := pick(w.rand, nil, pick(w.rand, w.client.jobs...).job)
	want := slices.DeleteFunc(slices.Clone(p.blocks), func(b block) bool { return job != nil && uint64(b.Cell.Job()) != job.Id })
	query := records.Query{Request: &reprisev1.LogsRequest{Job: job.GetId(), ThroughEpoch: uint64(p.head.Chained)}, Job: job}
	shown := 0
	err := records.New(&source{past: p}).Stream(context.Background(), query, func(response *reprisev1.LogsResponse) error {
		for _, b := range response.Blocks {
			var data []byte
			for _, r := range b.Records {
				data = record.Append(data, r)
			}
			if shown >= len(want) || want[shown].Epoch != model.Epoch(b.Epoch) || !bytes.Equal(want[shown].data, data) {
				w.violated(Telemetry, "block %d of the query for job %d, in epoch %d, is not the journal's", shown, job.GetId(), b.Epoch)
			}
			shown++
		}
		return nil
	})
	if err != nil || shown != len(want) {
		w.violated(Telemetry, "the query for job %d showed %d of %d blocks: %v", job.GetId(), shown, len(want), err)
	}
	w.result.Coverage.Blocks += shown
}
