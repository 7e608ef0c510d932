package golden

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
)

// postdated is a history that follows unknown rules after an epoch, and has nothing in its cache.
type postdated struct {
	records.Source
	after model.Epoch
}

func (p postdated) through(yield func([]byte) error) func([]byte) error {
	return func(packed []byte) error {
		var changed []byte
		for in := range model.Inputs(packed) {
			if seal, err := in.Seal(); err == nil && (in.Kind == model.KindSeal || in.Kind == model.KindMarker) && in.Epoch > p.after {
				seal.Semantics = future
				*in = seal.Input(in.Kind)
			}
			changed = in.Append(changed)
		}
		return yield(changed)
	}
}

func (p postdated) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	return p.Source.Lane(ctx, lane, from, through, carried, p.through(yield))
}

func (p postdated) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	return p.Source.Tape(ctx, cell, from, through, p.through(yield))
}

func (postdated) Cached(_ context.Context, digests []model.CellDigest) ([][]byte, error) {
	return make([][]byte, len(digests)), nil
}

func (p postdated) Blocks(ctx context.Context, digests []model.CellDigest, _ int) ([][]byte, error) {
	return p.Cached(ctx, digests)
}

func TestUnknownRulesAreAnErrorAndNoVerdict(t *testing.T) {
	f, ctx := open(t, released), t.Context()
	lookup := func(ctx context.Context, id uint64) (*reprisev1.Job, error) {
		answer, err := f.source.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, f.Through)
		must(t, err)
		return answer.Jobs[0], nil
	}
	job, _ := lookup(ctx, f.Jobs[0].ID)
	later := postdated{f.source, model.Epoch(job.StartEpoch) + 2}
	refused := func(what string) func(any, error) {
		return func(_ any, err error) { t.Helper(); wantRefusal(t, what, err) }
	}

	for _, workers := range []int{0, 3} {
		refused("the grid")(replay.Grid(ctx, later, replay.Options{Through: f.Through, Workers: workers}))
	}
	for _, lane := range f.log.Lanes() {
		wantRefusal(t, "a lane", replay.Derive(ctx, later, lane, 0, nil, 1, f.Through, func(model.CellDigest, []byte) error { return nil }))
	}
	refused("a job")(replay.Job(ctx, later, job, replay.JobOptions{}))
	for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
		refused("a containment test")(replay.WhatIf(ctx, later, f.Faults[0], replay.WhatIfOptions{Test: test, Through: f.Through}))
	}
	wantRefusal(t, "the catalog's history", rederive.Grid(ctx, later, 1, f.Through, func(model.Seal, *grid.Outcome) error { return nil }))

	logs := records.New(later)
	wantRefusal(t, "a log", logs.Stream(ctx, records.Query{Request: &reprisev1.LogsRequest{Job: job.Id}, Job: job}, func(*reprisev1.LogsResponse) error { return nil }))
	session := debugger.NewSession(later, logs, lookup)
	refused("an inspection")(session.Inspect(ctx, job, &reprisev1.InspectRequest{Epoch: job.EndEpoch - 1}))
	refused("an explanation")(session.Why(ctx, job, &reprisev1.WhyRequest{Epoch: job.EndEpoch, Index: new(uint32(0))}))

	var file bytes.Buffer
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	must(t, evidence.Write(ctx, &file, later, job, private))
	refused("evidence")(evidence.Verify(ctx, bytes.NewReader(file.Bytes()), int64(file.Len()), public, nil))

	refused("the grid's checkpoint")(grid.Load(model.Marshal(&journalpb.GridState{Format: 1, Semantics: future})))
	refused("a shard's checkpoint")(shard.Load(model.Marshal(&journalpb.ShardState{
		Version: 1, Programs: [][]byte{binary.AppendUvarint([]byte("RPSB"), future)}, Cells: []*journalpb.CellState{{Id: 1, State: []byte{1}}},
	}), new(cell.Programs), new(outputs)))
}
