package reshape

import (
	"cmp"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A sole replica leaves its lane before its files follow, and only the command that saw it owe them remembers that.
func TestARemovalWaitsForASoleReplicaThatWentDownWithItsFiles(t *testing.T) {
	knownbug.Fails(t, "removed with the only copies")
	const leaver = "journal-1"
	c := newTended(t, 3)
	nodes := c.topology.Nodes
	c.topology = lane.FirstTopology(nodes[:1], 2, 1, rules.Latest())
	c.topology.Nodes = nodes
	c.distort = func(s *reprisev1.GetClusterResponse) {
		if node := findNode(s, leaver); node.GetUp() {
			node.FilesOwed, node.FilesAwaitedBy = 60, []string{"journal-2", "journal-3"}
		}
	}
	// command takes every step that it can, and returns what it then waits for.
	command := func(request *reprisev1.ChangeTopologyRequest) string {
		for handover := (Handover{Node: leaver}); ; {
			c.settle()
			next, why, err := Step(c.topology, c.survey(), request)
			if err != nil {
				return err.Error()
			} else if next == nil {
				return cmp.Or(why, handover.Pending(c.survey()))
			}
			c.save(next)
		}
	}
	drain := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: leaver}}}
	if why := command(drain); why != leaver+" has yet to hand over 60 files" {
		t.Fatalf("the first drain waits for %q", why)
	}
	c.silence(1)
	if command(drain) == "" {
		command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Remove{Remove: leaver}})
	}
	if slices.Contains(c.topology.Removed, journal(1)) {
		t.Errorf("%s is removed with the only copies of 60 files", leaver)
	}
}
