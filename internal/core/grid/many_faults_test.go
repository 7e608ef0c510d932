package grid_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
)

func TestALateDependentInheritsTheFirstOfAnArraysManyFaults(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 300}}))
	for member := uint64(2); member < 262; member++ {
		p.step(crashes(member), returns(member, stateFailed, ""))
	}
	p.step(planned("ada", &reprisev1.JobSpec{After: []uint64{1}, AfterAny: true}))
	p.want("has the last fault", slices.Contains(p.jobs[302].Faults, p.jobs[261].Faults[0]), true)
	p.want("is marked for the first", grid.OmitsFaults(p.jobs[302]), true)
	p.want("the array, which every scope names, and a member", []bool{grid.OmitsFaults(p.jobs[1]), grid.OmitsFaults(p.jobs[2])}, []bool{false, false})
}
