package operator

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestOnlyAMajorityOfJournalNodesCanHoldUpANewAuthority(t *testing.T) {
	status := &reprisev1.GetClusterResponse{Lanes: []*reprisev1.LaneStatus{{WantedReplicas: []string{"journal-1", "journal-2", "journal-3"}}}}
	for _, name := range []string{"agent-1", "worker-1", "journal-1", "journal-2", "journal-3"} {
		status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{Node: name, Up: true, TrustedAuthorities: []string{"new"}, IssuingAuthorities: []string{"new"}})
	}
	for i, want := range []bool{true, true, true, false, false} {
		status.Nodes[i].IssuingAuthorities = []string{"old"}
		if behind, enough := behindAuthority(status, "new", true); len(behind) != i+1 || enough != want {
			t.Errorf("with %q, enough are ready: %v", behind, enough)
		}
	}
}

func TestOnlyAJournalNodeThatALaneNeedsIsSparedARevocation(t *testing.T) {
	status := &reprisev1.GetClusterResponse{
		Lanes: []*reprisev1.LaneStatus{{WantedReplicas: []string{"journal-1", "journal-2", "journal-3"}}},
		Nodes: []*reprisev1.NodeStatus{{Node: "agent-1", Up: true}, {Node: "journal-1", Up: true}, {Node: "journal-2", Up: true}, {Node: "journal-3"}},
	}
	for _, thirdIsUp := range []bool{false, true} {
		status.Nodes[3].Up = thirdIsUp
		for name, want := range map[string]bool{"agent-1": false, "journal-1": !thirdIsUp, "journal-3": false} {
			if got := stopsALane(status, func(n *reprisev1.NodeStatus) bool { return n.Node == name }); got != want {
				t.Errorf("with journal-3 up %t, cutting off %s stops a lane: %t", thirdIsUp, name, got)
			}
		}
	}
}
