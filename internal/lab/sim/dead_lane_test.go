package sim

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// runWithDeadLane has the first seed with three data lanes lose one.
func runWithDeadLane(set rules.Set) []Violation {
	for seed := uint64(0); ; seed++ {
		w := newWorld(seed, nil)
		if w.start(); len(w.topology.Lanes) == 4 && !w.reshapes() && !w.grows() && w.workerMemory() == 0 {
			w = newWorld(seed, nil)
			w.calm, w.rules = true, set
			w.net.After(0, w.loseALane)
			return w.run().Violations
		}
	}
}

func TestADeadLaneGetsNoPartOfANewJob(t *testing.T) {
	t.Parallel()
	if found := runWithDeadLane(rules.Latest()); len(found) > 0 {
		t.Errorf("violations: %v", found)
	}
}

// Semantics 3 steers only a job's first part.
func TestANewPartInADeadLaneIsNoticed(t *testing.T) {
	t.Parallel()
	if found := runWithDeadLane(rules.All()[2]); len(found) != 1 || !strings.Contains(found[0].Detail, "was dead when it was submitted") {
		t.Errorf("violations: %v", found)
	}
}
