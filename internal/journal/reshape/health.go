package reshape

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// A replica or a shard this far behind is worth a look: about ten seconds of a busy cluster.
	lagEntries = 5000
	lagEpochs  = 1000
)

func roleOf(node *reprisev1.NodeStatus) model.Role {
	id, _ := model.ParseNode(node.Node) // Names come from certificates.
	return id.Role()
}

func findNode(status *reprisev1.GetClusterResponse, node string) *reprisev1.NodeStatus {
	if at := slices.IndexFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == node }); at >= 0 {
		return status.Nodes[at]
	}
	return nil
}

func findReplica(lane *reprisev1.LaneStatus, node string) *reprisev1.ReplicaStatus {
	if at := slices.IndexFunc(lane.Replicas, func(r *reprisev1.ReplicaStatus) bool { return r.Node == node }); at >= 0 {
		return lane.Replicas[at]
	}
	return nil
}

func workersBesides(status *reprisev1.GetClusterResponse, worker string) (n int) {
	for _, node := range status.Nodes {
		if roleOf(node) == model.Worker && node.Up && !node.Drained && node.Node != worker {
			n++
		}
	}
	return n
}

func copiesOn(status *reprisev1.GetClusterResponse, worker string) (n int) {
	for _, lane := range status.Lanes {
		for _, shard := range lane.Shards {
			if slices.Contains(shard.Workers, worker) {
				n++
			}
		}
	}
	return n
}

// movement says how a lane's members differ from the wanted ones, if they do.
func movement(lane *reprisev1.LaneStatus) string {
	for _, node := range lane.WantedReplicas {
		if r := findReplica(lane, node); r == nil {
			return fmt.Sprintf("lane %d has yet to add %s", lane.Lane, node)
		} else if r.Learner {
			return fmt.Sprintf("lane %d is filling %s, which is %d entries behind", lane.Lane, node, r.Lag)
		}
	}
	for _, r := range lane.Replicas {
		if !slices.Contains(lane.WantedReplicas, r.Node) {
			return fmt.Sprintf("lane %d has yet to release %s", lane.Lane, r.Node)
		}
	}
	return ""
}

// LaneProblems lists what is wrong with a lane that has a leader.
func LaneProblems(lane *reprisev1.LaneStatus) (problems []string) {
	add := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	if moving := movement(lane); moving != "" {
		add("%s", moving)
	}
	for _, r := range lane.Replicas {
		problems = append(problems, replicaProblems(lane, r)...)
	}
	unplaced := 0
	for _, shard := range lane.Shards {
		switch {
		case shard.Quarantined:
			add("lane %d: the copies of shard %d on %v disagree, and no third has decided yet", lane.Lane, shard.Shard, shard.Workers)
		case len(shard.Workers) < 2:
			unplaced++
		case shard.VerifiedEpoch+lagEpochs < lane.Epoch:
			add("lane %d: shard %d on %v is %d epochs behind", lane.Lane, shard.Shard, shard.Workers, lane.Epoch-shard.VerifiedEpoch)
		}
	}
	if unplaced > 0 {
		add("lane %d: %d shards run on fewer than two workers", lane.Lane, unplaced)
	}
	return problems
}

func replicaProblems(lane *reprisev1.LaneStatus, r *reprisev1.ReplicaStatus) []string {
	switch {
	case r.Learner:
	case !r.Healthy:
		return []string{fmt.Sprintf("lane %d: %s is not keeping up, and is %d entries behind", lane.Lane, r.Node, r.Lag)}
	case r.Lag > lagEntries:
		return []string{fmt.Sprintf("lane %d: %s is %d entries behind", lane.Lane, r.Node, r.Lag)}
	}
	return nil
}

// CurrentCopies returns the workers whose copies of a shard could carry it. Copies that disagree are as good as one.
func CurrentCopies(status *reprisev1.GetClusterResponse, shard *reprisev1.ShardStatus) []string {
	copies := slices.DeleteFunc(slices.Clone(shard.Workers), func(w string) bool { return !findNode(status, w).GetUp() || slices.Contains(shard.CatchingUp, w) })
	if shard.Quarantined {
		return copies[:min(1, len(copies))]
	}
	return copies
}

// NodeProblems lists what is wrong with a node. A drained one may be stopped.
func NodeProblems(node *reprisev1.NodeStatus) (problems []string) {
	if problems, known := holdingProblems(node); known {
		return problems
	}
	// Runners come and go, as under Slurm, and a script that lacks one says so.
	if !node.Up && !node.Drained && roleOf(node) != model.Runner {
		return []string{node.Node + " is down or cut off; start it, or remove it with `reprise cluster remove`"}
	}
	if !node.Up {
		return nil
	}
	return slices.Concat(node.Problems, packProblems(node))
}

// packProblems names the replicas that have the log, but not yet all the checkpoints that it names.
func packProblems(node *reprisev1.NodeStatus) (problems []string) {
	for _, r := range node.Replicas {
		lack := fmt.Sprintf("%d packs of lane %d's checkpoints", r.MissingPacks, r.Lane)
		if r.MissingPacks == 1 { // A store that gives no answer in time counts as lacking one.
			lack = fmt.Sprintf("a pack of lane %d's checkpoints, or is too busy to say", r.Lane)
		}
		if r.MissingPacks > 0 {
			problems = append(problems, fmt.Sprintf("%s has yet to fetch %s; keep the other disks until it has all", node.Node, lack))
		}
	}
	return problems
}

// FileProblems names the nodes that are up, but are not yet known to have all the jobs' files that they should.
func FileProblems(status *reprisev1.GetClusterResponse) (problems []string) {
	for _, node := range lackingFiles(status) {
		problems = append(problems, node.Node+" has yet to fetch some jobs' files; keep the other disks until it has")
	}
	return problems
}

func lackingFiles(status *reprisev1.GetClusterResponse) (nodes []*reprisev1.NodeStatus) {
	const askedApartMs = 500 // The nodes do not answer at one instant.
	journals := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *reprisev1.NodeStatus) bool { return !node.Up || roleOf(node) != model.Journal })
	for _, node := range journals {
		if slices.ContainsFunc(journals, func(giver *reprisev1.NodeStatus) bool {
			// What was known of a node before its start says nothing of its disk.
			assumed, holds := giver.FilesAssumedMs[node.Node]
			return holds && assumed+askedApartMs > node.FilesOpenMs || slices.Contains(giver.FilesAwaitedBy, node.Node)
		}) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GridLag returns by how many epochs a node's grid is behind if that makes it of no use, and otherwise 0.
func GridLag(node *reprisev1.NodeStatus) uint64 {
	for _, r := range node.Replicas {
		if r.Lane == 0 && (r.GridEpoch == 0 || r.GridEpoch+lagEpochs < r.Epoch) {
			return r.Epoch - r.GridEpoch
		}
	}
	return 0
}

// SlowWorkers warns of those that a lane does without for now. The lane has got round them, so nothing waits for that to pass.
func SlowWorkers(lane *reprisev1.LaneStatus) (warnings []string) {
	for _, worker := range lane.SlowWorkers {
		warnings = append(warnings, fmt.Sprintf("%s has been too slow for lane %d, or cut off, and gets no new copies for a while; check its machine and its links", worker, lane.Lane))
	}
	return warnings
}

// diskNotice is how long before a disk fills its operator hears of it: over a weekend.
const diskNotice = 4 * 24 * time.Hour

// DiskWarning says when a node's disk will be full, if that is soon. It is no problem yet, so nothing waits for it to pass.
func DiskWarning(node *reprisev1.NodeStatus) string {
	seconds := float64(node.DiskLastsSeconds)
	if seconds == 0 || seconds > diskNotice.Seconds() {
		return ""
	}
	return fmt.Sprintf("at its recent rate, the disk of %s is full in %.1f hours; set or mend the archive, lower keep_local, or add space", node.Node, seconds/3600)
}
