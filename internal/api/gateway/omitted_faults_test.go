package gateway

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
)

func TestALateDependentOfManyFailuresSaysThatItOmitsFaults(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	ended := func(request *reprisev1.SubmitRequest) *reprisev1.Job {
		id := must(c.operator.Submit(ctx, request)).Id
		must(c.operator.Wait(ctx, id))
		return must(c.operator.Job(ctx, id))
	}
	items := "[{}" + strings.Repeat(",{}", grid.ListedFaults) + "]"
	array := ended(&reprisev1.SubmitRequest{Source: "def main(args): fail('no')", ItemsJson: items, Spec: &reprisev1.JobSpec{Array: new(reprisev1.Array)}})
	late := ended(&reprisev1.SubmitRequest{Source: "def main(args): return 1", Spec: &reprisev1.JobSpec{After: []uint64{array.Id}, AfterAny: true}})
	if array.FaultsOmitted || !late.FaultsOmitted {
		t.Errorf("the array is marked: %t; its dependent: %t", array.FaultsOmitted, late.FaultsOmitted)
	}
}
