package golden

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// These tests drive the two machines directly. Unlike a replay, they also compare the state that is saved.

// outputs is what one run of a shard or the grid produced.
type outputs struct {
	digests []model.CellDigest
	states  map[model.Epoch][]byte
}

func (*outputs) Crossing(*model.Input, bool)                       {}
func (*outputs) Output(*meshpb.Output)                             {}
func (o *outputs) Block(d model.CellDigest, _ []byte)              { o.digests = append(o.digests, d) }
func (o *outputs) Checkpoint(epoch model.Epoch, state shard.State) { o.states[epoch] = state.Bytes() }

func (f *fixture) wantOutputs(t *testing.T, lane model.LaneID, number int, got *outputs) {
	t.Helper()
	var want []model.CellDigest
	must(t, f.source.LaneDigests(t.Context(), lane, 1, f.Through, func(digests []model.CellDigest) error {
		want = append(want, digests...)
		return nil
	}))
	want = slices.DeleteFunc(want, func(d model.CellDigest) bool { return d.Cell.Shard() != number })
	if slices.SortFunc(got.digests, model.CompareDigests); !slices.Equal(got.digests, want) {
		t.Errorf("lane %d shard %d: the %d digests differ from the %d saved live", lane, number, len(got.digests), len(want))
	}
	for _, c := range f.Checkpoints {
		if !bytes.Equal(got.states[c.Epoch], f.state(t, lane, number, c.Epoch)) {
			t.Errorf("lane %d shard %d: the checkpoint of epoch %d differs from the one saved live", lane, number, c.Epoch)
		}
	}
}

// manner is one way to run a shard.
type manner struct {
	// Run gets up to fuel at a time, after one input in every.
	fuel     int64
	every    int
	observed bool
}

func (m manner) run(t *testing.T, inputs []model.Input) *outputs {
	out := &outputs{states: map[model.Epoch][]byte{}}
	set, random, observed := shard.New(new(cell.Programs), out), rand.New(rand.NewPCG(uint64(m.fuel), 0)), 0
	if m.observed {
		set.Observe(func(id model.CellID, _ cell.Place, _ cell.Cause, _ cell.Detail) {
			observed++
			set.Inspect(id)
		})
	}
	for i := range inputs {
		if inputs[i].Kind != model.KindDecision && random.IntN(m.every) == 0 {
			set.Run(1 + random.Int64N(m.fuel))
			for _, id := range set.Cells() {
				if m.observed {
					set.Inspect(id)
				}
			}
		}
		must(t, set.Push(&inputs[i]))
	}
	set.End()
	for set.Run(m.fuel) {
	}
	if m.observed && observed < len(out.digests) {
		t.Errorf("the observer saw %d records of %d blocks", observed, len(out.digests))
	}
	return out
}

func TestCellsIgnoreSlicingAndObservers(t *testing.T) { eachFixture(t, wantSameCells) }

func wantSameCells(t *testing.T, f *fixture) {
	for _, m := range []manner{{1 << 40, 1, false}, {1 << 40, 1, true}, {1 << 40, 1 << 30, false}, {97, 1, true}, {30_000, 9, false}, {30_000, 9, true}} {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) {
			for _, lane := range f.log.Lanes()[1:] {
				inputs := f.laneInputs(t, lane)
				for number := range lane.Shards() {
					others := func(in model.Input) bool { return in.Kind != model.KindMarker && in.Cell.Shard() != number }
					f.wantOutputs(t, lane, number, m.run(t, slices.DeleteFunc(slices.Clone(inputs), others)))
				}
			}
		})
	}
}

func TestTheGridIgnoresQueriesAndRestores(t *testing.T) { eachFixture(t, wantSameGrid) }

func wantSameGrid(t *testing.T, f *fixture) {
	for _, disturbed := range []bool{false, true} {
		g, out := grid.New(), &outputs{states: map[model.Epoch][]byte{}}
		for _, in := range f.laneInputs(t, model.ControlLane) {
			if g.Apply(&in); in.Kind != model.KindSeal {
				continue
			}
			seal, err := in.Seal()
			must(t, err)
			if records := g.Seal(seal).Records; len(records) > 0 {
				out.Block(model.CellDigest{Epoch: seal.Epoch, Digest: record.Digest(records)}, records)
			}
			if seal.Checkpoint {
				out.Checkpoint(seal.Epoch, shard.State{Stored: stored.Memory(g.Save())})
			}
			if disturbed {
				for _, job := range f.Jobs {
					g.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: job.ID}})
				}
				g, err = grid.Load(g.Save())
				must(t, err)
			}
		}
		f.wantOutputs(t, model.ControlLane, 0, out)
	}
}
