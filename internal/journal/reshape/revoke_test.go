package reshape

import (
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestALateRevocationTakesNoneBack(t *testing.T) {
	topology := new(journalpb.Topology)
	for _, step := range []struct{ asked, want int64 }{{20, 20}, {10, 20}, {30, 30}, {20, 30}} {
		revoke := &reprisev1.RevokeCertificates{Node: "agent-1", EndingBefore: &timestamppb.Timestamp{Seconds: step.asked}}
		next, _, err := Step(topology, new(reprisev1.GetClusterResponse), &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Revoke{Revoke: revoke}})
		if err != nil {
			t.Fatal(err)
		}
		if next != nil {
			topology = next
		}
		if len(topology.Revoked) != 1 || topology.Revoked[0].EndingBefore != step.want {
			t.Fatalf("after a request for %d the topology has %v, want %d", step.asked, topology.Revoked, step.want)
		}
	}
}
