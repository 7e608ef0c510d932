package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestAMembersSeedIsTheOneThatRepeatsIt(t *testing.T) {
	for _, c := range []struct {
		semantics uint32
		want      []uint64
	}{{model.Semantics, []uint64{5, 6, 7}}, {model.Semantics, []uint64{model.ZeroSeed, 1, 2}}, {6, []uint64{model.ZeroSeed, model.ZeroSeed + 1, model.ZeroSeed + 2}}} {
		p := newPlanner(t)
		p.semantics = c.semantics
		p.step(planned("ada", &reprisev1.JobSpec{Seed: c.want[0], Array: &reprisev1.Array{Size: 3}}))
		p.want("the seeds", []uint64{p.jobs[2].Spec.Seed, p.jobs[3].Spec.Seed, p.jobs[4].Spec.Seed}, c.want)
	}
}
