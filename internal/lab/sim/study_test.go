package sim

import "testing"

func TestStudiesKeepThePromises(t *testing.T) {
	t.Parallel()
	var covered Coverage
	for seed, runs := uint64(firstStudySeed), 0; runs < 6; seed++ {
		if w := newWorld(seed, nil); w.studies() {
			result := w.run()
			for _, violation := range result.Violations {
				t.Error(violation)
			}
			covered.Add(result.Coverage)
			runs++
		}
	}
	if min(covered.Taken, covered.Scheduled, covered.Outsiders) == 0 {
		t.Errorf("the runs are too tame: %+v", covered)
	}
}
