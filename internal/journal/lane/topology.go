package lane

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// mostFollowed is about how many lanes a node can follow for the work of leading one.
const mostFollowed = 3

// FirstTopology spreads the control lane and that many data lanes over the nodes, as a cluster founded under those rules has them.
// Every node of every later release derives it from the configuration, so its results must never change.
func FirstTopology(nodes []*journalpb.JournalNode, lanes, replicas int, founding rules.Set, in ...*journalpb.Zone) *journalpb.Topology {
	t := &journalpb.Topology{Version: 1, Nodes: nodes, Semantics: founding.Version(), Zones: in}
	// Each node leads and follows an even share. With nodes to spare, lanes overlap less.
	stride := min(max(1, len(nodes)/(lanes+1)), replicas)
	place := func(lane, i int) int { return (lane*stride + i) % len(nodes) }
	// With more, the grid's hosts and the leaders, which work hardest, do nothing else.
	followers := len(nodes) - replicas - lanes
	spares := founding.SparesLeaders() && followers >= max(replicas-1, lanes*(replicas-1)/mostFollowed)
	if len(in) > 0 {
		spreadOverZones(t, lanes, min(replicas, len(nodes)), spares)
		return t
	} else if spares {
		place = func(lane, i int) int {
			switch {
			case lane == int(model.ControlLane):
				return i
			case i == 0:
				return replicas + lane - 1
			}
			return replicas + lanes + ((lane-1)*(replicas-1)+i-1)%followers
		}
	}
	for lane := range lanes + 1 {
		config := &journalpb.LaneConfig{}
		for i := range min(replicas, len(nodes)) {
			config.Replicas = append(config.Replicas, nodes[place(lane, i)].Id)
		}
		config.Founders = config.Replicas
		t.Lanes = append(t.Lanes, config)
	}
	return t
}

// spreadOverZones gives a topology its lanes: first the control lane, then the others' leaders, and then their followers.
func spreadOverZones(t *journalpb.Topology, lanes, replicas int, sparesLeaders bool) {
	var nodes []uint32
	for _, node := range t.Nodes {
		nodes = append(nodes, node.Id)
	}
	load, leads, heavy := map[uint32]int{}, map[uint32]int{}, 1
	if sparesLeaders {
		heavy = mostFollowed + 1
	}
	fill := func(config *journalpb.LaneConfig, weight int) {
		for len(config.Replicas) < replicas {
			node := zones.Choose(t, config.Replicas, replicas, nodes, load)
			config.Replicas, load[node] = append(config.Replicas, node), load[node]+weight
		}
		config.Founders = config.Replicas
	}
	ledFrom := zones.Tally{}
	for lane := range lanes + 1 {
		leader := slices.MinFunc(nodes, func(a, b uint32) int {
			return cmp.Or(leads[a]-leads[b], load[a]-load[b], ledFrom[zones.Of(t, a)]-ledFrom[zones.Of(t, b)])
		})
		ledFrom[zones.Of(t, leader)]++
		leads[leader], load[leader] = leads[leader]+1, load[leader]+heavy
		if t.Lanes = append(t.Lanes, &journalpb.LaneConfig{Replicas: []uint32{leader}}); lane == int(model.ControlLane) {
			fill(t.Lanes[lane], heavy)
		}
	}
	for _, config := range t.Lanes {
		fill(config, 1)
	}
}
