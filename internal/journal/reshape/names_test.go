package reshape

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestOfTwoClaimsToANameOnlyTheFirstHolds(t *testing.T) {
	g := newGrid(t, 3, 1)
	topology := g.topology
	claim := func(first, last string, ticket uint64) error {
		change := &reprisev1.ChangeTopologyRequest_Claim{Claim: &reprisev1.ClaimNames{First: first, Last: last, Ticket: ticket}}
		next, _, err := Step(topology, g.status(), &reprisev1.ChangeTopologyRequest{Change: change})
		if next != nil {
			topology = next
		}
		return err
	}
	for i, step := range []struct {
		first, last string
		ticket      uint64
		holds       bool
	}{
		{"worker-10", "worker-12", 1, true},
		{"agent-5", "agent-5", 2, true},
		{"worker-10", "worker-12", 1, true},
		{"worker-10", "worker-12", 3, false},
		{"worker-12", "worker-13", 3, false},
		{"worker-13", "agent-9", 3, false},
		{"worker-13", "worker-13", 3, true},
	} {
		if err := claim(step.first, step.last, step.ticket); (err == nil) != step.holds {
			t.Errorf("step %d, %+v: %v", i, step, err)
		}
	}
}

func TestOneClaimCannotUseUpTheNames(t *testing.T) {
	status := &reprisev1.GetClusterResponse{Names: &reprisev1.NodeNames{Last: []string{"worker-4"}}}
	for last, granted := range map[string]bool{"worker-1004": true, "worker-16777215": false} {
		claim := &reprisev1.ChangeTopologyRequest_Claim{Claim: &reprisev1.ClaimNames{First: "worker-5", Last: last, Ticket: 1}}
		if _, _, err := Step(&journalpb.Topology{Version: 1}, status, &reprisev1.ChangeTopologyRequest{Change: claim}); err == nil != granted {
			t.Errorf("a claim through %s gives %v", last, err)
		}
	}
}
