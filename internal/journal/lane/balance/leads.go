package balance

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

const (
	// A lead is moved off a node that leads over busyShare of a full lane's bytes,
	// if the busier of the two is then left with under relievedTo of that node's.
	busyShare  = 0.5
	relievedTo = 0.75
	// The control lane counts as controlShare of a full one, as every epoch waits for its leader.
	controlShare = 0.25
)

// Handover names a lane's next leader. The zero value stands for none.
type Handover struct {
	Lane model.LaneID
	To   model.NodeID
}

// Handover returns the one that relieves the busiest node most, of those that are worth their stall.
func (s Survey) Handover(limits Limits, topology *journalpb.Topology) (best Handover) {
	led := map[model.NodeID]float64{model.NodeID(topology.Lanes[model.ControlLane].Replicas[0]): controlShare * limits.BytesPerS}
	for i, load := range s.Loads {
		// Leads that are not where they should be are Raft's to settle first: some node is down, slow or moving.
		if uint32(s.Leaders[i]) != topology.Lanes[i+1].Replicas[0] {
			return Handover{}
		}
		led[s.Leaders[i]] += load.BytesPerS
	}
	var worst, left float64
	for i, load := range s.Loads {
		from := led[s.Leaders[i]]
		for _, id := range zones.Leaders(topology, topology.Lanes[i+1].Replicas) {
			after := max(from-load.BytesPerS, led[model.NodeID(id)]+load.BytesPerS)
			worthwhile := from > busyShare*limits.BytesPerS && after < relievedTo*from && !slices.Contains(topology.Drained, id)
			if worthwhile && (from > worst || from == worst && after < left) {
				best, worst, left = Handover{model.LaneID(i + 1), model.NodeID(id)}, from, after
			}
		}
	}
	return best
}
