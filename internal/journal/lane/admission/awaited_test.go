package admission

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestAChainThatStandsStillLetsInOnlyTheCrossingsThatItNeeds(t *testing.T) {
	a, next, later := awaited{marker: 20}, &model.Input{Epoch: 11}, &model.Input{Epoch: 15}
	if !a.pending(10) || !a.takes(later) {
		t.Error("a later crossing stays in the way of those that the chain needs")
	}
	if a.used = stepBytes; !a.pending(10) || !a.takes(next) || a.takes(later) {
		t.Errorf("past its ration, it takes the next epoch's: %v, and later ones: %v", a.takes(next), a.takes(later))
	}
	if !a.pending(11) || !a.takes(later) {
		t.Error("an advance of the chain has not renewed the ration")
	}
	if a.pending(20) {
		t.Error("the reserve stays open though the checkpoint's epoch is chained")
	}
}
