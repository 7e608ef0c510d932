package gridhost

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestTheHostIsCongestedOnlyWhileMuchStaysUnsettled(t *testing.T) {
	m := markers{first: 1}
	m.add(model.Seal{Epoch: 1}, []model.Input{{Body: make([]byte, congestedBytes)}})
	if m.congested() {
		t.Fatal("one burst is congestion")
	}
	epoch := model.Epoch(2)
	for ; epoch < 2*congestedEpochs; epoch++ {
		m.add(model.Seal{Epoch: epoch}, nil)
	}
	if !m.congested() {
		t.Fatal("decisions pile up unnoticed")
	}
	if m.add(model.Seal{Epoch: epoch, Chained: 1}, nil); m.congested() {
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
		m.push(env)
	}
	m.watch(env, actor.Addr{}, &meshpb.WatchMarkers{Lane: 1, After: 20})
	m.push(env)
	var ends []int
	for _, sent := range actortest.Take[*meshpb.Markers](env) {
		ends = append(ends, int(sent.First)+len(sent.Entries)-1)
	}
	if want := []int{10, 13, 20, 24}; !slices.Equal(ends, want) {
		t.Errorf("the messages end at epochs %v, want %v", ends, want)
	}
}
