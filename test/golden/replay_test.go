package golden

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

// wantHash replays the grid without carried bytes, and compares the last hash with the manifest's.
func (f *fixture) wantHash(t *testing.T, src history.Source, options replay.Options, want savedHash) {
	t.Helper()
	options.Through = want.Epoch
	report, err := replay.Grid(t.Context(), src, options)
	must(t, err)
	if report.Divergence != nil || report.EpochsVerified != uint64(want.Epoch-options.From) || hex.EncodeToString(report.Hash[:]) != want.Hash {
		t.Fatalf("from epoch %d on %d workers: %d epochs verified, hash %x, want %s; divergence: %v\nsee this package's comment",
			options.From, options.Workers, report.EpochsVerified, report.Hash, want.Hash, report.Divergence)
	}
}

func (f *fixture) end() savedHash { return savedHash{f.Through, f.Hash} }

func TestEveryCheckpointOnAnyNumberOfWorkers(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		for _, from := range append([]savedHash{{}}, f.Checkpoints...) {
			for _, workers := range []int{0, 1, 3, 7, 400} {
				f.wantHash(t, f.source, replay.Options{From: from.Epoch, Workers: workers}, f.end())
			}
			if from.Epoch != 0 {
				f.wantHash(t, f.source, replay.Options{Workers: 2}, from)
			}
		}
	})
}

func TestTheArchiveAlone(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		archived := f.archived(t)
		for _, from := range append([]savedHash{{}}, f.Checkpoints...) {
			f.wantHash(t, archived, replay.Options{From: from.Epoch, Workers: 3}, f.end())
		}
		f.wantJobHashes(t, archived)
	})
}

func TestEachJobAlone(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) { f.wantJobHashes(t, f.source) })
}

func (f *fixture) wantJobHashes(t *testing.T, src history.Source) {
	t.Helper()
	for _, saved := range f.Jobs {
		job := &reprisev1.Job{Id: saved.ID, Spec: &reprisev1.JobSpec{Parts: saved.Parts}, Lanes: saved.Lanes, StartEpoch: saved.Start, EndEpoch: saved.End}
		report, err := replay.Job(t.Context(), src, job, replay.JobOptions{})
		must(t, err)
		if report.Divergence != nil || hex.EncodeToString(report.Hash[:]) != saved.Hash {
			t.Errorf("job %d (%s): hash %x, want %s; divergence: %v", saved.ID, saved.Name, report.Hash, saved.Hash, report.Divergence)
		}
	}
}

// rewritten is a history whose lanes are read through a function.
type rewritten struct {
	history.Source
	// batch is how many inputs are yielded at a time.
	batch  int
	change func(*model.Input)
}

func (r rewritten) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	var inputs [][]byte
	err := r.Source.Lane(ctx, lane, from, through, carried, func(packed []byte) error {
		for in := range model.Inputs(packed) {
			if r.change != nil {
				r.change(in)
			}
			inputs = append(inputs, in.Append(nil))
		}
		return nil
	})
	for batch := range slices.Chunk(inputs, r.batch) {
		if err == nil {
			err = yield(slices.Concat(batch...))
		}
	}
	return err
}

func TestAnyBatchingAndParallelism(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	eachFixture(t, func(t *testing.T, f *fixture) {
		for _, procs := range []int{1, 2, 16} {
			runtime.GOMAXPROCS(procs)
			for _, batch := range []int{1, 7, 1 << 20} {
				f.wantHash(t, rewritten{Source: f.source, batch: batch}, replay.Options{Workers: 7}, f.end())
			}
		}
	})
}

func TestFaultsStayContained(t *testing.T) {
	eachFixture(t, func(t *testing.T, f *fixture) {
		for _, fault := range f.Faults {
			for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
				c, err := replay.WhatIf(t.Context(), f.source, fault, replay.WhatIfOptions{Test: test, Through: f.Through})
				if err != nil || !c.Contained() || len(c.Changed) == 0 {
					t.Errorf("fault %d, test %d: %+v, %v", fault, test, c, err)
				}
			}
		}
	})
}

// A fixture that lacked something would pass the other tests and prove nothing about it.
func TestTheFixtureHasALittleOfEverything(t *testing.T) {
	f := open(t, released)
	seen := map[string]bool{}
	for _, job := range f.Jobs {
		seen[job.State], seen[job.Name+" "+job.State] = true, true
	}
	for _, lane := range f.log.Lanes() {
		for shard := range lane.Shards() {
			must(t, replay.Derive(t.Context(), f.source, lane, shard, nil, 1, f.Through, func(_ model.CellDigest, block []byte) error {
				for packed := range record.All(block) {
					r, err := packed.Decode()
					must(t, err)
					for _, what := range []any{packed.Kind(), r.GetDelivery().GetKind(), r.GetReservation().GetKind(), r.GetEscalation().GetAction()} {
						seen[fmt.Sprint(what)] = true
					}
				}
				return nil
			}))
		}
	}
	want := []string{
		"maths JOB_STATE_SUCCEEDED", "thrifty JOB_STATE_SUCCEEDED", "vqe JOB_STATE_SUCCEEDED", "maxcut JOB_STATE_SUCCEEDED",
		"ring JOB_STATE_SUCCEEDED", "JOB_STATE_FAILED", "JOB_STATE_CANCELLED", "idle JOB_STATE_TERMINATED", "holder JOB_STATE_TERMINATED",
		"MESSAGE_KIND_RESULT", "MESSAGE_KIND_CLIENT", "MESSAGE_KIND_CALL", "MESSAGE_KIND_ANSWER", "MESSAGE_KIND_FAULT", "MESSAGE_KIND_FINISH",
		"KIND_GRANTED", "KIND_WAITING", "KIND_REVOKED", "KIND_FORFEITED", "ACTION_NOTIFY", "ACTION_RESTART", "ACTION_TERMINATE",
	}
	for kind := record.KindDelivery; kind <= record.KindDevice; kind++ {
		want = append(want, fmt.Sprint(kind))
	}
	if missing := slices.DeleteFunc(want, func(what string) bool { return seen[what] }); len(missing) > 0 || len(f.Checkpoints) < 3 || len(f.Faults) < 2 {
		t.Errorf("missing %q, with %d checkpoints and %d faults", missing, len(f.Checkpoints), len(f.Faults))
	}
}

func TestOneChangedDigitIsCaught(t *testing.T) {
	f := open(t, released)
	changed := rewritten{Source: f.source, batch: 100, change: func(in *model.Input) {
		if in.Kind == model.KindClient {
			in.Body = bytes.Replace(in.Body, []byte("0.1"), []byte("0.2"), 1)
		}
	}}
	report, err := replay.Grid(t.Context(), changed, replay.Options{Through: f.Through, Workers: 3})
	if err != nil || report.Divergence.GetJob() != f.Jobs[0].ID {
		t.Fatalf("want a divergence in the service, got %+v, %v", report, err)
	}
}
