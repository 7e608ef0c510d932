package restore

import (
	"slices"
	"testing"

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
