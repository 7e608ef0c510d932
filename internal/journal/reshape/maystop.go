package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// MayStop returns why some nodes should not be stopped now, or nothing if the cluster can both carry on without them
// and take them back. If they are Indispensable, only the second is asked. status must list the nodes.
func MayStop(status *reprisev1.GetClusterResponse, nodes ...model.NodeID) (reasons []string) {
	names, replaceable := namesOf(nodes), Indispensable(status, nodes...) == ""
	stops := func(node string) bool { return slices.Contains(names, node) }
	for i, lane := range status.Lanes {
		if lane.Leader == "" {
			reasons = append(reasons, fmt.Sprintf("lane %d has no leader", lane.Lane))
			continue
		}
		reasons = append(reasons, laneProblems(lane, names...)...)
		if last := lastWithHistory(status, i, names); last != "" {
			reasons = append(reasons, last)
		}
		if workers := workersOf(lane); replaceable && slices.ContainsFunc(workers, stops) {
			// A worker that has just died is still up by its last word, but has no copies.
			others := slices.DeleteFunc(workers, func(w string) bool {
				return stops(w) || slices.Contains(lane.SlowWorkers, w) || !findNode(status, w).GetUp() || findNode(status, w).GetDrained()
			})
			if len(others) < 2 {
				reasons = append(reasons, fmt.Sprintf("lane %d needs two workers, and without %s it has only %v; the rest are down, slow or cut off", lane.Lane, those(names), others))
			}
		}
	}
	stopsJournal := slices.ContainsFunc(nodes, func(node model.NodeID) bool { return node.Role() == model.Journal })
	// A leader's view of its peers is up to half a second old, so each journal node is asked too.
	for _, other := range status.Nodes {
		if owed := filesOwed(other); owed != "" && stops(other.Node) {
			reasons = append(reasons, owed)
		}
		if stops(other.Node) || !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return slices.Contains(lane.WantedReplicas, other.Node) }) {
			continue
		}
		if !other.Ready {
			reasons = append(reasons, NodeProblems(other)...)
			continue
		}
		reasons = append(reasons, packProblems(other)...)
		if lag := GridLag(other); lag > 0 && stopsJournal {
			reasons = append(reasons, fmt.Sprintf("%s: its grid is %d epochs behind", other.Node, lag))
		}
	}
	return reasons
}

// Indispensable says why the cluster is too small to do without some nodes, however well the others are, or returns "".
func Indispensable(status *reprisev1.GetClusterResponse, nodes ...model.NodeID) string {
	names := namesOf(nodes)
	staying := func(nodes []string) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(names, node) }))
	}
	var workers []string
	for _, node := range status.Nodes {
		if roleOf(node) == model.Worker && !node.Drained {
			workers = append(workers, node.Node)
		}
	}
	others := staying(workers)
	for _, lane := range status.Lanes {
		if left := staying(lane.WantedReplicas); 2*left <= len(lane.WantedReplicas) {
			return fmt.Sprintf("lane %d has no majority without %s, but only %d of its %d replicas", lane.Lane, those(names), left, len(lane.WantedReplicas))
		}
		for _, shard := range lane.Shards {
			switch left := staying(shard.Workers); {
			case left < len(shard.Workers) && others < 2:
				return fmt.Sprintf("hashes and telemetry need two workers, and without %s there would be %d", those(names), others)
			case left < 2 && len(shard.Workers)-left > 1:
				return fmt.Sprintf("a shard needs two copies, and without %s, shard %d of lane %d has %d", those(names), shard.Shard, lane.Lane, left)
			}
		}
	}
	return ""
}

// filesOwed says so if some jobs' files would lack a majority without a node that is up, or returns "".
func filesOwed(node *reprisev1.NodeStatus) string {
	if !node.GetUp() || node.FilesOwed == 0 {
		return ""
	}
	return fmt.Sprintf("%s has yet to hand over %d files", node.Node, node.FilesOwed)
}

func namesOf(nodes []model.NodeID) (names []string) {
	for _, node := range nodes {
		names = append(names, node.String())
	}
	return names
}

func those(names []string) string {
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("those %d nodes", len(names))
}

// workersOf lists those that run a lane's shards.
func workersOf(lane *reprisev1.LaneStatus) (workers []string) {
	for _, shard := range lane.Shards {
		workers = append(workers, shard.Workers...)
	}
	slices.Sort(workers)
	return slices.Compact(workers)
}
