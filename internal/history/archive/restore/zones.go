package restore

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// inheritZones gives a restored topology the zones of the archived one, unless a new address shows that the machines are others.
func inheritZones(topology, previous *journalpb.Topology) {
	moved := slices.ContainsFunc(topology.Nodes, func(node *journalpb.JournalNode) bool {
		return !slices.ContainsFunc(previous.Nodes, func(old *journalpb.JournalNode) bool { return old.Id == node.Id && old.MeshAddress == node.MeshAddress })
	})
	if !moved && len(previous.Zones) > 0 {
		topology.Zones, topology.LeaderZone = previous.Zones, previous.LeaderZone
	}
}
