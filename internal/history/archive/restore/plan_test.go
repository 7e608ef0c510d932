package restore

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

func TestARepeatedRecoveryCondemnsNothingThatItKeeps(t *testing.T) {
	const firstTerm, firstIndex = 1<<32 | 1, 5
	topology, all := topologyOf(shapes[0])
	for _, config := range topology.Lanes {
		config.Recoveries = []*journalpb.Kept{{Term: firstTerm, Index: firstIndex}}
	}
	// The logs never met the first recovery. Those of lanes 0 and 1 go on past what it kept.
	plan := &historypb.RecoveryPlan{Topology: topology}
	for _, index := range []uint64{9, firstIndex + 1, firstIndex} {
		plan.Lanes = append(plan.Lanes, &historypb.LanePlan{Kept: &historypb.EntryId{Term: 1, Index: index}})
	}
	r := &Recovery{Node: model.NodeOf(model.Journal, 1)}
	r.beginEra(plan, surveyOf(topology, all, 0), backup{})

	if leaders := archive.EraOf(firstTerm) + 1; archive.EraOf(plan.Term) <= leaders {
		t.Errorf("the plan has term %#x, which the first recovery or its leaders may have had", plan.Term)
	}
	for lane, want := range [][]uint64{{9}, {firstIndex + 1}, {firstIndex, firstIndex}} {
		var got []uint64
		for _, kept := range topology.Lanes[lane].Recoveries {
			got = append(got, kept.Index)
		}
		if !slices.Equal(got, want) {
			t.Errorf("lane %d records recoveries that kept %v; want %v", lane, got, want)
		}
	}
}
