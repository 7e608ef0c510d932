package overview

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Unanswered says what is known of a lane whose leader has not answered a node. A leader that is short of cores, or
// keeps changing, answers no sooner than one that is gone, so it goes by what the replicas say, if they were asked.
func Unanswered(lane *reprisev1.LaneStatus, nodes []*reprisev1.NodeStatus, asker model.NodeID) string {
	up, followers := map[string]bool{}, map[string]int{}
	for _, node := range nodes {
		if !node.Up || !slices.Contains(lane.WantedReplicas, node.Node) {
			continue
		}
		up[node.Node] = true
		if at := slices.IndexFunc(node.Replicas, func(r *reprisev1.LocalReplica) bool { return r.Lane == lane.Lane }); at >= 0 {
			followers[node.Replicas[at].Leader]++
		}
	}
	for _, leader := range lane.WantedReplicas {
		if up[leader] && 2*followers[leader] > len(lane.WantedReplicas) {
			return fmt.Sprintf("lane %d is led by %s, which has not answered %s in time", lane.Lane, leader, asker)
		}
	}
	switch {
	case len(nodes) == 0:
		return fmt.Sprintf("lane %d has no leader that %s can reach in time", lane.Lane, asker)
	case 2*len(up) > len(lane.WantedReplicas):
		return fmt.Sprintf("lane %d has no leader that %s can reach in time, though most of its replicas answer", lane.Lane, asker)
	}
	return fmt.Sprintf("lane %d has no leader that %s can reach; check the journal nodes and the network between them", lane.Lane, asker)
}
