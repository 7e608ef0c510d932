package gridhost

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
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
