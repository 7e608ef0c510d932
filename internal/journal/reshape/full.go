package reshape

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// isFull reports whether a node has no room for inputs, but still saves a change of a lane's members.
func isFull(node *reprisev1.NodeStatus) bool {
	return node.GetUp() && node.DiskFreeBytes < wal.DefaultReserveBytes && node.DiskFreeBytes >= wal.DefaultReserveBytes/4
}

// outOfRoom reports whether some of a lane's voters are full, and the healthy ones are no majority.
func outOfRoom(status *reprisev1.GetClusterResponse, lane *reprisev1.LaneStatus) bool {
	voters, healthy, full := 0, 0, false
	for _, r := range lane.Replicas {
		if r.Learner {
			continue
		}
		if voters++; isFull(findNode(status, r.Node)) {
			full = true
		} else if r.Healthy {
			healthy++
		}
	}
	return full && 2*healthy <= voters
}

// OutOfRoom reports whether some lane takes no inputs for its full disks. status must list the nodes.
func OutOfRoom(status *reprisev1.GetClusterResponse) bool {
	return slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return outOfRoom(status, lane) })
}
