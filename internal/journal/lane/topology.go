package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// mostFollowed is about how many lanes a node can follow for the work of leading one.
const mostFollowed = 3

// FirstTopology spreads the control lane and that many data lanes over the nodes, as a cluster founded under those rules has them.
func FirstTopology(nodes []*journalpb.JournalNode, lanes, replicas int, founding rules.Set) *journalpb.Topology {
	t := &journalpb.Topology{Version: 1, Nodes: nodes, Semantics: founding.Version()}
	// Each node leads and follows an even share. With nodes to spare, lanes overlap less.
	stride := min(max(1, len(nodes)/(lanes+1)), replicas)
	place := func(lane, i int) int { return (lane*stride + i) % len(nodes) }
	// With more, the grid's hosts and the leaders, which work hardest, do nothing else.
	if followers := len(nodes) - replicas - lanes; founding.SparesLeaders() && followers >= max(replicas-1, lanes*(replicas-1)/mostFollowed) {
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
