package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// notePeers returns the journal nodes that share a lane with this one. They report to each other, since followers
// otherwise use the link between them only once their leader is gone.
func (e *exchange) notePeers(topology *journalpb.Topology) []uint32 {
	self, since := uint32(e.Mesh.ID()), map[uint32]time.Duration{}
	for _, lane := range topology.Lanes {
		if !slices.Contains(lane.Replicas, self) {
			continue
		}
		for _, peer := range lane.Replicas {
			if at, known := e.peerSince[peer]; known {
				since[peer] = at
			} else if peer != self {
				since[peer] = e.env.Uptime()
			}
		}
	}
	e.peerSince = since
	return slices.Collect(maps.Keys(since))
}

func (e *exchange) unheardPeers() (names []string) {
	for _, peer := range slices.Sorted(maps.Keys(e.peerSince)) {
		if e.env.Uptime()-max(e.peerSince[peer], e.heard[model.NodeID(peer)].at) >= silentAfter {
			names = append(names, model.NodeID(peer).String())
		}
	}
	return names
}
