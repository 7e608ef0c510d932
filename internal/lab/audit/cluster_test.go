package audit

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/platform/ports"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestTheClientOfAClusterThatLosesMachinesLearnsOfSpares(t *testing.T) {
	tier.RealClock(t)
	var c cluster
	defer c.close()
	if err := c.open(t.Context(), &Options{Scenario: Scenario{Faults: []string{"lose:leader"}}, Dir: t.TempDir(), Binary: os.Args[0]}); err != nil {
		t.Fatal(err)
	}
	addresses, err := ports.Free(2)
	if err != nil {
		t.Fatal(err)
	}
	spare := &reprisev1.AddJournal{Node: "journal-7", ApiAddress: addresses[0], MeshAddress: addresses[1], Zone: "zone-1"}
	add := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: spare}}
	if err := (operator.Cluster{API: c.api}).Change(t.Context(), add); err != nil {
		t.Fatal(err)
	}
	if err := load.Await(t.Context(), func() error {
		if _, err := c.api.Cluster(t.Context(), &reprisev1.GetClusterRequest{}); err != nil {
			return err
		}
		if known := c.api.Endpoints(); !slices.Contains(known, "https://"+spare.ApiAddress) {
			return fmt.Errorf("the client knows only %v", known)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}
