package placement

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestASpareWorkerGetsASeatOnlyOnceOneIsFree(t *testing.T) {
	var r Roster
	for i := range 400 {
		r.Enlist(model.NodeOf(model.Worker, i+1), nil)
	}
	if r.Balance(1, nil); len(r.serving(1)) != MostWorkers {
		t.Fatalf("%d workers serve the lane", len(r.serving(1)))
	}
	if changed := r.Balance(1, []uint32{uint32(r.serving(1)[0].Node)}); len(changed) != 2 || len(r.serving(1)) != MostWorkers {
		t.Errorf("after one was drained, %d changed and %d serve", len(changed), len(r.serving(1)))
	}
}
