package sim

import (
	"testing"
	"time"
)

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
	if min(covered.Taken, covered.Scheduled, covered.Undone, covered.Outsiders) == 0 {
		t.Errorf("the runs are too tame: %+v", covered)
	}
}

func TestNoStaleMemberRunsAfterAnOutageOfWorkers(t *testing.T) {
	t.Parallel()
	seed := uint64(firstStudySeed)
	for !newWorld(seed, nil).studies() {
		seed++
	}
	w := newWorld(seed, nil)
	w.calm = true
	w.net.After(2500*time.Millisecond, func() {
		for _, n := range w.workers {
			n.Crash()
			w.net.After(8*time.Second, n.Start)
		}
	})
	if result := w.run(); len(result.Violations) > 0 || result.Coverage.Withdrawn == 0 {
		t.Errorf("%d members were withdrawn; violations: %v", result.Coverage.Withdrawn, result.Violations)
	}
}
