package golden

import (
	"bytes"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// The decoders of stored state are fuzzed here, where there are real samples to start from.

// laterSeal returns a seal that follows every epoch of a fixture, and every window in it.
func laterSeal() model.Seal {
	return model.Seal{Epoch: 1 << 62, Time: model.Time(200 * 365 * 24 * time.Hour), Lanes: 2, Semantics: model.Semantics, Checkpoint: true}
}

func wantGridToSurvive(t *testing.T, g *grid.Grid, seal model.Seal) {
	if _, err := record.Decode(g.Seal(seal).Records); err != nil {
		t.Fatal(err)
	}
	for _, agent := range g.Agents() {
		g.Schedule(agent.Node)
	}
	g.Query(&journalpb.Query{Kind: &journalpb.Query_Devices{}})
	saved := g.Save()
	again, err := grid.Load(saved)
	if err != nil || !bytes.Equal(again.Save(), saved) {
		t.Fatalf("the grid does not load what it saved: %v", err)
	}
}

func FuzzGridCheckpoint(f *testing.F) {
	golden := open(f, released)
	for _, c := range golden.Checkpoints {
		f.Add(golden.state(f, model.ControlLane, 0, c.Epoch))
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		if g, err := grid.Load(state); err == nil {
			wantGridToSurvive(t, g, laterSeal())
		}
	})
}

func FuzzGridInputs(f *testing.F) {
	golden := open(f, released)
	start := golden.Checkpoints[0].Epoch
	state := golden.state(f, model.ControlLane, 0, start)
	var seal model.Seal
	for i, in := range golden.laneInputs(f, model.ControlLane) {
		if in.Kind == model.KindSeal && in.Epoch == start+1 {
			seal, _ = in.Seal()
		} else if in.Kind == model.KindControl || in.Kind == model.KindCrossing && i%4 == 0 {
			f.Add(in.Append(nil))
		}
	}
	f.Fuzz(func(t *testing.T, inputs []byte) {
		g, err := grid.Load(state)
		must(t, err)
		for in := range model.Inputs(inputs) {
			g.Apply(in)
		}
		wantGridToSurvive(t, g, seal)
	})
}

func FuzzShardCheckpoint(f *testing.F) {
	golden := open(f, released)
	for _, lane := range golden.log.Lanes()[1:] {
		for number := range lane.Shards() {
			f.Add(golden.state(f, lane, number, golden.Checkpoints[0].Epoch))
		}
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		out := &outputs{states: map[model.Epoch][]byte{}}
		set, err := shard.Load(state, new(cell.Programs), out)
		if err != nil || set.Push(new(laterSeal().Input(model.KindMarker))) != nil {
			return
		}
		set.End()
		if more := set.Run(1 << 22); !more {
			_, err = shard.Load(out.states[laterSeal().Epoch], new(cell.Programs), out)
			must(t, err)
		}
	})
}

func FuzzLedger(f *testing.F) {
	golden := open(f, released)
	for _, lane := range golden.log.Lanes() {
		books, samples := ledger.New(lane), map[model.Kind]int{}
		for index := golden.log.First(lane); index <= golden.log.Last(lane); index++ {
			entries, err := golden.log.Entries(lane, index, index+1, 1)
			must(f, err)
			entry := entries[0].Data
			for in := range model.Inputs(entry) {
				if samples[in.Kind]++; samples[in.Kind]%50 == 1 {
					f.Add(uint8(lane), books.Save(), entry)
				}
			}
			must(f, books.Apply(index, entry))
		}
	}
	f.Fuzz(func(t *testing.T, lane uint8, state, entry []byte) {
		books, err := ledger.Load(model.LaneID(lane), state)
		// A ledger takes memory for each epoch that is not chained, so a lane that is far along is left out.
		const lastEpoch = 1 << 16
		for in := range model.Inputs(entry) {
			if in.Epoch > lastEpoch && (in.Kind == model.KindSeal || in.Kind == model.KindMarker) {
				return
			}
		}
		if err != nil || books.Seal.Epoch > lastEpoch || books.Apply(books.Index+1, entry) != nil {
			return
		}
		_, err = ledger.Load(model.LaneID(lane), books.Save())
		must(t, err)
	})
}
