package bench

import (
	"io"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAWaitIsRenewedOnlyWhileItsBacklogShrinks(t *testing.T) {
	var b backlog
	for i, step := range []struct {
		epoch, verified uint64
		shrinks         bool
	}{{100, 10, true}, {110, 10, false}, {120, 50, true}, {120, 0, false}, {130, 50, false}, {140, 130, true}, {150, 140, false}} {
		if b.shrinks(&reprisev1.GetClusterResponse{Epoch: step.epoch, VerifiedEpoch: step.verified}) != step.shrinks {
			t.Errorf("step %d is not %+v", i, step)
		}
	}
}

func TestSitesReplayEvenIfTheyAreAsManyAsTheWorkers(t *testing.T) {
	r := &run{Options: &Options{Sites: 3}, cluster: &cluster{sites: make([]io.ReadWriteCloser, 3)}}
	r.countReplayWorkers(&reprisev1.GetClusterResponse{Lanes: []*reprisev1.LaneStatus{
		{}, {Shards: []*reprisev1.ShardStatus{{Workers: []string{"worker-1", "worker-2", "worker-3"}}}},
	}})
	if r.replayWorkers != 2 || len(r.replayMachines) != 2 {
		t.Errorf("%d workers replay, on %d sites", r.replayWorkers, len(r.replayMachines))
	}
}
