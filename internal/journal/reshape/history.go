package reshape

import (
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A replica that leaves deletes its index and its catalog, and a new one builds its own from the archive. Without
// either, a lane's logs cannot be read, and no request id can be told to be new.

// localReplica returns what a node that is up says of its replica of a lane, or nil.
func localReplica(status *reprisev1.GetClusterResponse, node string, lane int) *reprisev1.LocalReplica {
	found := findNode(status, node)
	if at := slices.IndexFunc(found.GetReplicas(), func(r *reprisev1.LocalReplica) bool { return int(r.Lane) == lane }); at >= 0 && found.Up {
		return found.Replicas[at]
	}
	return nil
}

// byHistory sorts those of a lane's replicas that are up, besides some, by whether they have its history.
func byHistory(status *reprisev1.GetClusterResponse, lane int, besides ...string) (having, lacking []string) {
	for _, node := range status.Lanes[lane].WantedReplicas {
		switch r := localReplica(status, node, lane); {
		case slices.Contains(besides, node) || !findNode(status, node).GetUp():
		case r == nil || r.LacksHistory:
			lacking = append(lacking, node)
		default:
			having = append(having, node)
		}
	}
	return having, lacking
}

// historyKeeps says why a replica must not leave its lane yet, or returns "". One that is down is of no use, and may.
func historyKeeps(status *reprisev1.GetClusterResponse, lane int, leaver string) string {
	own := localReplica(status, leaver, lane)
	having, lacking := byHistory(status, lane, leaver)
	switch {
	case own == nil || own.LacksHistory && len(having) > 0:
	case own.Irreplaceable:
		return fmt.Sprintf("lane %d keeps %s until the archive can be read, since a successor needs that for the lane's history", lane, leaver)
	case len(lacking) > 0:
		return fmt.Sprintf("lane %d keeps %s until %s has read the lane's history, which takes the archive; see `reprise cluster`", lane, leaver, lacking[0])
	}
	return ""
}

// lastWithHistory says so if a lane's other replicas could not answer for some that have its history, or returns "".
func lastWithHistory(status *reprisev1.GetClusterResponse, lane int, nodes []string) string {
	all, _ := byHistory(status, lane)
	if having, lacking := byHistory(status, lane, nodes...); len(all) > 0 && len(having) == 0 && len(lacking) > 0 {
		return fmt.Sprintf("only %s has the history of lane %d; %s has yet to read it, which takes the archive", strings.Join(all, " or "), lane, lacking[0])
	}
	return ""
}
