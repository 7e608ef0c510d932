package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// MayStop returns why some nodes should not be stopped now, or nothing if the cluster can both carry on without them
// and take them back. If they are Indispensable, only the second is asked. status must list the nodes.
func MayStop(status *reprisev1.GetClusterResponse, nodes ...model.NodeID) (reasons []string) {
	s := stop{status, namesOf(nodes), Indispensable(status, nodes...) == ""}
	for i, lane := range status.Lanes {
		if lane.Leader == "" {
			reasons = append(reasons, fmt.Sprintf("lane %d has no leader", lane.Lane))
			continue
		}
		if last := lastWithHistory(status, i, s.names); last != "" {
			reasons = append(reasons, last)
		}
		reasons = slices.Concat(reasons, s.replicasLacking(lane), s.copiesLacking(lane))
	}
	for _, name := range s.names {
		if owed := filesOwed(findNode(status, name)); owed != "" {
			reasons = append(reasons, owed)
		}
	}
	said := map[string]bool{} // A node's trouble is one in each of its lanes.
	return slices.DeleteFunc(reasons, func(reason string) bool {
		defer func() { said[reason] = true }()
		return said[reason]
	})
}

// stop is that of some nodes. It is judged by what is left, so a fault elsewhere holds it up only if the two are too much together.
type stop struct {
	status      *reprisev1.GetClusterResponse
	names       []string
	replaceable bool
}

func (s stop) takes(node string) bool { return slices.Contains(s.names, node) }

// replicasLacking names the troubles of a lane's other replicas, unless those that have none are enough.
func (s stop) replicasLacking(lane *reprisev1.LaneStatus) (reasons []string) {
	if !slices.ContainsFunc(lane.WantedReplicas, s.takes) && !slices.ContainsFunc(s.names, func(name string) bool { return findReplica(lane, name) != nil }) {
		return nil
	}
	if moving := movement(lane); moving != "" {
		return []string{moving}
	}
	var sound []string
	for _, r := range lane.Replicas {
		if s.takes(r.Node) {
			continue
		}
		troubles := append(replicaTroubles(lane, r, findNode(s.status, r.Node)), CutLinks(s.status, r.Node, sound)...)
		if reasons = append(reasons, troubles...); len(troubles) == 0 {
			sound = append(sound, r.Node)
		}
	}
	if 2*len(sound) > len(lane.Replicas) {
		return nil
	}
	return reasons
}

// replicaTroubles says why a replica cannot be counted on. A leader's view of it is up to half a second old, so its node is asked too.
func replicaTroubles(lane *reprisev1.LaneStatus, r *reprisev1.ReplicaStatus, node *reprisev1.NodeStatus) []string {
	troubles := replicaProblems(lane, r)
	switch {
	case !node.GetUp():
		return append(troubles, r.Node+" is down or cut off")
	case !node.Ready:
		return slices.Concat(troubles, []string{r.Node + " is not ready"}, NodeProblems(node))
	case lane.Lane == uint32(model.ControlLane) && GridLag(node) > 0:
		troubles = append(troubles, fmt.Sprintf("%s: its grid is %d epochs behind", r.Node, GridLag(node)))
	}
	return append(troubles, packProblems(node)...)
}

// copiesLacking says so if some of a lane's shards would wait for a second copy.
func (s stop) copiesLacking(lane *reprisev1.LaneStatus) []string {
	short := 0
	for _, shard := range lane.Shards {
		others := slices.DeleteFunc(CurrentCopies(s.status, shard), func(w string) bool {
			return s.takes(w) || slices.Contains(lane.SlowWorkers, w) || findNode(s.status, w).Drained
		})
		if s.replaceable && slices.ContainsFunc(shard.Workers, s.takes) && len(others) < placement.Quorum {
			short++
		}
	}
	if short == 0 {
		return nil
	}
	return []string{fmt.Sprintf("lane %d needs two workers for each shard, and without %s, %d shards would lack them; the other copies are down, slow, catching up or in dispute",
		lane.Lane, those(s.names), short)}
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
