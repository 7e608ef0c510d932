package sealed

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// mostReplicas reports whether something holds for a majority of the control lane, without which no cluster runs.
func mostReplicas(topology *journalpb.Topology, holds func(node uint32) bool) bool {
	replicas := topology.Lanes[model.ControlLane].Replicas
	return 2*len(slices.DeleteFunc(slices.Clone(replicas), holds)) < len(replicas)
}

// runsAlone reports whether a node must be able to start without any other.
func runsAlone(topology *journalpb.Topology, self model.NodeID) bool {
	return mostReplicas(topology, func(node uint32) bool { return node == uint32(self) })
}

// majorityWithout reports whether the cluster could run without all of these nodes.
func majorityWithout(topology *journalpb.Topology, nodes map[string][]byte) bool {
	return mostReplicas(topology, func(node uint32) bool { return nodes[model.NodeID(node).String()] == nil })
}

func namesWhere(topology *journalpb.Topology, wanted func(node uint32) bool) (names []string) {
	for _, node := range topology.Nodes {
		if wanted(node.Id) {
			names = append(names, model.NodeID(node.Id).String())
		}
	}
	return names
}

func others(topology *journalpb.Topology, self model.NodeID) []string {
	return namesWhere(topology, func(node uint32) bool { return node != uint32(self) })
}

// partners leaves out a node's own zone, whose disks may be lost together with its own, unless the cluster can run on that zone alone.
func partners(topology *journalpb.Topology, self model.NodeID) []string {
	zone := zones.Of(topology, uint32(self))
	beside := func(node uint32) bool { return zones.Of(topology, node) == zone }
	if zone == "" || mostReplicas(topology, beside) {
		return others(topology, self)
	}
	return namesWhere(topology, func(node uint32) bool { return !beside(node) })
}
