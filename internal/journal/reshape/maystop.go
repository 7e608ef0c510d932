package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// MayStop returns why a node should not be stopped now, or nothing if the cluster can both carry on without it
// and take it back. If it is Indispensable, only the second is asked. status must list the nodes.
func MayStop(status *reprisev1.GetClusterResponse, node model.NodeID) (reasons []string) {
	name := node.String()
	replaceable := node.Role() == model.Worker && Indispensable(status, node) == ""
	for i, lane := range status.Lanes {
		if lane.Leader == "" {
			reasons = append(reasons, fmt.Sprintf("lane %d has no leader", lane.Lane))
			continue
		}
		reasons = append(reasons, laneProblems(lane, name)...)
		if last := lastWithHistory(status, i, name); last != "" {
			reasons = append(reasons, last)
		}
		if workers := workersOf(lane); replaceable && slices.Contains(workers, name) {
			// A worker that has just died is still up by its last word, but has no copies.
			others := slices.DeleteFunc(workers, func(w string) bool {
				return w == name || slices.Contains(lane.SlowWorkers, w) || !findNode(status, w).GetUp() || findNode(status, w).GetDrained()
			})
			if len(others) < 2 {
				reasons = append(reasons, fmt.Sprintf("lane %d needs two workers, and without %s it has only %v; the rest are down, slow or cut off", lane.Lane, name, others))
			}
		}
	}
	// A leader's view of its peers is up to half a second old, so each journal node is asked too.
	for _, other := range status.Nodes {
		if roleOf(other) != model.Journal || other.Node == name || other.Drained {
			continue
		}
		if !other.Ready {
			reasons = append(reasons, NodeProblems(other)...)
			continue
		}
		reasons = append(reasons, packProblems(other)...)
		for _, r := range other.Replicas {
			if r.Lane == 0 && r.Epoch > 0 && (r.GridEpoch == 0 || r.GridEpoch+lagEpochs < r.Epoch) && node.Role() == model.Journal {
				reasons = append(reasons, fmt.Sprintf("%s: its grid is %d epochs behind", other.Node, r.Epoch-r.GridEpoch))
			}
		}
	}
	return reasons
}

// Indispensable says why the cluster is too small to do without a node, however well the others are, or returns "".
func Indispensable(status *reprisev1.GetClusterResponse, node model.NodeID) string {
	name := node.String()
	if node.Role() == model.Worker {
		others := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *reprisev1.NodeStatus) bool {
			return roleOf(n) != model.Worker || n.Drained || n.Node == name
		})
		if len(others) < 2 && copiesOn(status, name) > 0 {
			return fmt.Sprintf("hashes and telemetry need two workers, and without %s there would be %d", name, len(others))
		}
	}
	for _, lane := range status.Lanes {
		if n := len(lane.WantedReplicas); n < 3 && slices.Contains(lane.WantedReplicas, name) {
			return fmt.Sprintf("lane %d has no majority without %s, as it has fewer than three replicas", lane.Lane, name)
		}
	}
	return ""
}

// workersOf lists those that run a lane's shards.
func workersOf(lane *reprisev1.LaneStatus) (workers []string) {
	for _, shard := range lane.Shards {
		workers = append(workers, shard.Workers...)
	}
	slices.Sort(workers)
	return slices.Compact(workers)
}
