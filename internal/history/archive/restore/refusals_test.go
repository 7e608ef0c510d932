package restore

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestARecoveryKeepsTheRemovalOfAJournalNode(t *testing.T) {
	knownbug.Fails(t, "the removed node is a member again")
	topology, _ := topologyOf(shapes[0])
	removed := topology.Nodes[0].Id
	keepRefusing(topology, &journalpb.Topology{Version: topology.Version + 1, Removed: []uint32{removed}})
	if !slices.Contains(topology.Removed, removed) {
		t.Error("the removed node is a member again")
	}
}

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
		s := survey{answers: map[uint32]*historypb.StandResponse{}}
		for _, i := range c.answering {
			s.answers[topology.Nodes[i].Id] = &historypb.StandResponse{Run: 1}
		}
		refusals := &journalpb.Topology{Version: topology.Version, Removed: []uint32{topology.Nodes[0].Id}}
		if c.newer {
			refusals.Version++
		}
		if s.revokeRemoved(topology, refusals); (len(topology.Revoked) == 1) != c.wants {
			t.Errorf("%s: revoked %v", name, topology.Revoked)
		}
	}
}
