package cluster

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestCheckpointsAreListedAsOfTheFurthestReplicaAfterCatchingUp(t *testing.T) {
	nodes, src := startNodes(t)
	for lane := range model.LaneID(2) {
		script := historytest.NewScript(1, lane, 0, lastEpoch, 10)
		nodes[0].load(t, script, 0.5)
		nodes[1+lane].load(t, script, 1)
	}
	if _, err := src.Await(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	src.catchUp(t.Context())
	if _, err := src.Checkpoints(t.Context()); err != nil {
		t.Fatal(err)
	}
	for lane := range 2 {
		var demanded uint64
		for _, n := range nodes {
			demanded = max(demanded, n.listedFrom[lane].Load())
		}
		if want := nodes[1+lane].lanes[lane].Status().Position.Index; demanded != want {
			t.Errorf("lane %d was listed as of entry %d, and a replica has %d", lane, demanded, want)
		}
	}
}
