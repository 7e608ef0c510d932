package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// In each of these, one founder of a lane goes down just before the lane's first entry reaches
// it, and as many disks as may be lost are wiped meanwhile. That once passed for the loss of a majority.
func TestFounderThatMissedEveryEntryIsNotTakenForWiped(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		seed     uint64
		replicas int
		added    bool
	}{{1, 3, false}, {3, 5, false}, {14, 3, true}, {9, 5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			w := newWorld(test.seed, nil)
			w.start()
			if w.replicas != test.replicas || w.reshapes() != test.added {
				t.Fatalf("the seed now gives %d replicas; choose another", w.replicas)
			}
			lane := model.ControlLane
			if test.added {
				lane = model.LaneID(len(w.topology.Lanes))
				w.net.Run(time.Millisecond)
				w.operator.changes = []*reprisev1.ChangeTopologyRequest{{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(lane)}}}
			}
			absent := w.crashBeforeFirstEntry(lane)
			w.net.Run(faultsFor)
			if *absent == 0 {
				t.Fatal("the lane did not begin")
			}
			others := slices.DeleteFunc(slices.Clone(w.latestTopology().Lanes[lane].Replicas), func(id uint32) bool { return id == uint32(*absent) })
			for _, id := range others[:w.replicas/2] {
				n := w.net.Node(model.NodeID(id))
				n.Crash()
				n.Disk().Wipe()
				n.Start()
			}
			w.net.Node(*absent).Start()
			if w.heal(); w.settle() {
				w.check()
			}
			if len(w.result.Violations) > 0 {
				t.Error(w.result.Violations)
			}
		})
	}
}

// crashBeforeFirstEntry crashes the first replica to which the lane's leader sends entries, and then names it.
func (w *world) crashBeforeFirstEntry(lane model.LaneID) (crashed *model.NodeID) {
	crashed = new(model.NodeID)
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		m, _ := msg.(*meshpb.ReplicaMessage)
		if *crashed != 0 || to.Port != actor.LanePort(lane) || len(m.GetRaft().GetEntries()) == 0 {
			return true
		}
		*crashed = to.Node
		w.net.After(0, w.net.Node(to.Node).Crash)
		return false
	})
	return crashed
}
