package roll

import (
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func worker(n int) model.NodeID { return model.NodeOf(model.Worker, n) }

func lists(t *testing.T, r *Roll, want ...string) {
	t.Helper()
	var names []string
	for entry := range maps.Values(r.All().Entries) {
		names = append(names, entry.Status.Node)
	}
	if slices.Sort(names); !slices.Equal(names, want) {
		t.Errorf("it lists %v, not %v", names, want)
	}
}

func TestOnlyMembersThatShouldRunOutlastARestart(t *testing.T) {
	files, plain, joined := disk.NewMem(1), new(reprisev1.NodeStatus), &reprisev1.NodeStatus{JoinedKey: []byte{1}}
	r, passing := Open(files, nil), model.NodeOf(model.Runner, 1)
	r.Hear(worker(1), plain)
	r.Hear(worker(2), plain)
	r.Hear(worker(3), joined)
	r.Hear(worker(4), joined)
	r.Hear(passing, joined)
	r.Save(&journalpb.Topology{Removed: []uint32{uint32(worker(2))}, Joined: []*journalpb.JoinedNode{{Node: uint32(worker(3))}, {Node: uint32(passing)}}})
	r.Close()
	lists(t, Open(files, nil), "worker-1", "worker-3")
}

func TestANodeThatLeavesTheConfigurationIsForgotten(t *testing.T) {
	files := disk.NewMem(1)
	before := Open(files, []model.NodeID{worker(1), worker(2)})
	for n := range 3 {
		before.Hear(worker(n+1), new(reprisev1.NodeStatus))
	}
	before.Save(new(journalpb.Topology))
	before.Close()
	after := Open(files, []model.NodeID{worker(1)})
	after.Merge(before.All())
	lists(t, after, "worker-1", "worker-3")
}

func TestRollsAgreeOnWhatANodeSaidLast(t *testing.T) {
	away, present := Open(disk.NewMem(1), nil), Open(disk.NewMem(2), nil)
	away.Hear(worker(1), &reprisev1.NodeStatus{MetricsAddress: "old"})
	present.Merge(away.All())
	present.Hear(worker(1), &reprisev1.NodeStatus{MetricsAddress: "new", Up: true})
	present.Merge(away.All())
	away.Merge(present.All())
	if said := away.All().Entries[uint32(worker(1))].Status; said.MetricsAddress != "new" || said.Up || away.Sum() != present.Sum() {
		t.Errorf("they have %v and %v", away.All(), present.All())
	}
}

func TestWhatGrowthDependsOnIsRemembered(t *testing.T) {
	r := Open(disk.NewMem(1), nil)
	r.Hear(worker(1), &reprisev1.NodeStatus{SavedTopologyVersion: 4, Witness: true})
	if said := r.All().Entries[uint32(worker(1))].Status; said.SavedTopologyVersion != 4 || !said.Witness {
		t.Errorf("it remembers %v", said)
	}
}
