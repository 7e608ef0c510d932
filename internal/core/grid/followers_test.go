package grid_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestASubmissionCostsNoWalkOfAllThatItWaitsFor(t *testing.T) {
	d, layer, last := newDriver(), []uint64{1}, uint64(1)
	d.apply(submit("ada", "", program, nil))
	for range 4 {
		d.apply(slices.Repeat([]model.Input{planned("ada", &reprisev1.JobSpec{After: layer})}, 100)...)
		d.seal(10 * ms)
		for layer = nil; len(layer) < 100; layer = append(layer, last) {
			last++
		}
	}
	cost := func(after uint64) float64 {
		return testing.AllocsPerRun(5, func() {
			d.apply(planned("ada", &reprisev1.JobSpec{After: []uint64{after}}))
			d.seal(10 * ms)
		})
	}
	if shallow, deep := cost(1), cost(last); deep > 2*shallow {
		t.Errorf("a job behind 300 others takes %v allocations, and one behind none %v", deep, shallow)
	}
}

func TestAPlanFollowsNoArrayThroughOneThatHasEnded(t *testing.T) {
	d := newDriver()
	after := func(ids ...uint64) model.Input { return planned("ada", &reprisev1.JobSpec{After: ids, AfterAny: true}) }
	// Jobs 1 and 2 are an array and its member. 5 waits for it through 4, and for 3.
	d.apply(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1}}), submit("ada", "", program, nil), after(1), after(4, 3), after(5))
	d.seal(10 * ms)
	d.apply(cancels(4))
	d.apply(slices.Repeat([]model.Input{after(6)}, 70)...)
	for _, job := range d.seal(10 * ms).Jobs {
		if job.State == stateRefused {
			t.Fatalf("job %d is refused: %s", job.Id, job.Error)
		}
	}
}
