package operator

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestOnlyAMajorityOfJournalNodesCanHoldUpANewAuthority(t *testing.T) {
	status := new(reprisev1.GetClusterResponse)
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
