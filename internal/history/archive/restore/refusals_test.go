package restore

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

func TestARecoveryRevokesNoNodeThatItMayNeed(t *testing.T) {
	for name, c := range map[string]struct {
		answering    []int
		newer, wants bool
	}{
		"it is silent":           {[]int{1, 2}, true, true},
		"it answers":             {[]int{0, 1, 2}, true, false},
		"a lane has no majority": {[]int{1}, true, false},
		"the notice is no later": {[]int{1, 2}, false, false},
	} {
		topology, _ := topologyOf(shapes[0])
		s := survey{topology: topology, answers: map[uint32]*historypb.StandResponse{}}
		for _, i := range c.answering {
			s.answers[topology.Nodes[i].Id] = &historypb.StandResponse{Run: 1}
		}
		refusals := &journalpb.Topology{Lineage: archive.Root, Version: topology.Version, Removed: []uint32{topology.Nodes[0].Id}}
		if c.newer {
			refusals.Version++
		}
		if topology = s.keepRefusing(successor(topology), []*journalpb.Topology{refusals}); (len(topology.Revoked) == 1) != c.wants {
			t.Errorf("%s: revoked %v", name, topology.Revoked)
		}
	}
}

// Otherwise the restore would succeed, and the others would refuse that node's key with no word of why.
func TestARestoreUnderTheSameAuthorityNamesANodeWhoseKeysARecoveryRevoked(t *testing.T) {
	recovered, _ := topologyOf(shapes[0])
	restored, _ := topologyOf(shapes[0])
	recovered = survey{topology: recovered}.keepRefusing(successor(recovered), []*journalpb.Topology{{Lineage: archive.Root, Version: recovered.Version + 1, Removed: []uint32{recovered.Nodes[0].Id}}})
	inheritRefusals(restored, recovered)
	if err := checkWanted(restored, model.NodeID(recovered.Nodes[0].Id)); err == nil || !strings.Contains(err.Error(), "was removed from the archived cluster") {
		t.Errorf("the restore gives %v", err)
	}
}

func TestTheReplicasOfARemovedFounderAreRestoredToAnotherNode(t *testing.T) {
	nodes := func(ids ...uint32) (list []*journalpb.JournalNode) {
		for _, id := range ids {
			list = append(list, &journalpb.JournalNode{Id: id})
		}
		return list
	}
	for _, c := range []struct{ removed, added, want []uint32 }{
		{nil, []uint32{4}, []uint32{1, 2, 3}},
		{[]uint32{2}, []uint32{4}, []uint32{1, 3, 4}},
		{[]uint32{2, 4}, []uint32{4, 5}, []uint32{1, 3, 5}},
		{[]uint32{1, 2, 3}, []uint32{4, 5, 6}, []uint32{4, 5, 6}},
		{[]uint32{2}, nil, []uint32{1, 3}},
	} {
		topology := &journalpb.Topology{Nodes: nodes(1, 2, 3), Removed: c.removed, Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2, 3}}}}
		replaceRemoved(topology, nodes(c.added...))
		listsRemoved := slices.ContainsFunc(topology.Nodes, func(node *journalpb.JournalNode) bool { return slices.Contains(c.removed, node.Id) })
		if lane := topology.Lanes[0]; !slices.Equal(lane.Replicas, c.want) || !slices.Equal(lane.Founders, c.want) || listsRemoved {
			t.Errorf("%+v: %v", c, topology)
		}
	}
}
