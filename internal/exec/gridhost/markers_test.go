package gridhost

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestTheHostIsCongestedOnlyWhileMuchStaysUnsettled(t *testing.T) {
	m := markers{first: 1}
	m.add(model.Seal{Epoch: 1}, []model.Input{{Body: make([]byte, congestedBytes)}})
	if m.congestion() != control.Uncongested {
		t.Fatal("one burst is congestion")
	}
	epoch := model.Epoch(2)
	for ; epoch < 2*control.FarBehind; epoch++ {
		m.add(model.Seal{Epoch: epoch}, nil)
	}
	if m.congestion() != control.InMemory {
		t.Fatal("decisions pile up unnoticed")
	}
	if m.add(model.Seal{Epoch: epoch, Chained: 1}, nil); m.congestion() != control.Uncongested {
		t.Fatal("the congestion outlasts the decisions")
	}
}

func TestARestingLaneGetsMarkersTogetherButDecisionsAtOnce(t *testing.T) {
	env, m := actortest.NewEnv(actor.Addr{}), markers{first: 1}
	m.watch(env, actor.Addr{}, &meshpb.WatchMarkers{Lane: 1, Resting: true})
	decisions := map[model.Epoch][]model.Input{13: {{Cell: model.CellOf(1, 0, 2)}}, 15: {{Cell: model.CellOf(2, 0, 2)}}}
	if decisions[13][0].Cell.Lane() != 1 {
		decisions[13], decisions[15] = decisions[15], decisions[13]
	}
	for epoch := model.Epoch(1); epoch <= 24; epoch++ {
		m.add(model.Seal{Epoch: epoch, Time: model.Time(epoch) * model.Time(10*time.Millisecond)}, decisions[epoch])
		_ = m.push(env)
	}
	m.watch(env, actor.Addr{}, &meshpb.WatchMarkers{Lane: 1, After: 20})
	_ = m.push(env)
	var ends []int
	for _, sent := range actortest.Take[*meshpb.Markers](env) {
		ends = append(ends, int(sent.First)+len(sent.Entries)-1)
	}
	if want := []int{10, 13, 20, 24}; !slices.Equal(ends, want) {
		t.Errorf("the messages end at epochs %v, want %v", ends, want)
	}
}

func TestTheDecisionsOfAStallWaitOnTheDiskForTheLaneThatReturns(t *testing.T) {
	const epochs, each = 2 * control.FarBehind, 12 << 10
	for _, full := range []bool{false, true} {
		fs := disk.NewMem(1)
		if full {
			fs.SetCapacity(0)
		}
		env, m, files := actortest.NewEnv(actor.Addr{}), markers{first: 1}, spill.New(fs, 0, slog.New(slog.DiscardHandler))
		entryOf := func(epoch model.Epoch) (model.Seal, model.Input) {
			return model.Seal{Epoch: epoch, Time: model.Time(epoch) * model.Time(10*time.Millisecond), Lanes: 1, Semantics: model.Semantics},
				model.Input{Kind: model.KindDecision, Cell: model.CellOf(model.JobID(epoch), 0, 1), Epoch: epoch, Body: bytes.Repeat([]byte{byte(epoch)}, each)}
		}
		for epoch := model.Epoch(1); epoch <= epochs; epoch++ {
			seal, decision := entryOf(epoch)
			if m.add(seal, []model.Input{decision}); m.stall.Lasts() {
				m.shelve(files.CreateBrief)
			}
		}
		if got := m.congestion(); full != (got == control.InMemory) || !full && (got != control.OnDisk || m.bytes > 2*blockBytes) {
			t.Errorf("with a full disk: %v, it holds %d bytes in memory, and the congestion is %d", full, m.bytes, got)
		}
		for after := model.Epoch(0); after < epochs; {
			m.watch(env, actor.Addr{}, &meshpb.WatchMarkers{Lane: 1, After: uint64(after)})
			err, before := m.push(env), after
			for _, sent := range actortest.Take[*meshpb.Markers](env) {
				for _, compressed := range sent.Entries {
					after++
					seal, decision := entryOf(after)
					if got, _ := s2.Decode(nil, compressed); !bytes.Equal(got, decision.Append(new(seal.Input(model.KindMarker)).Append(nil))) {
						t.Fatalf("epoch %d has changed", after)
					}
				}
			}
			if err != nil || after == before {
				t.Fatalf("nothing follows epoch %d: %v", after, err)
			}
		}
		if m.add(model.Seal{Epoch: epochs + 1, Chained: epochs}, nil); len(m.blocks) > 0 || m.congestion() != control.Uncongested {
			t.Error("the decisions outlast their hashes")
		}
	}
}
