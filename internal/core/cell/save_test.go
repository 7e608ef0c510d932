package cell_test

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
)

// The top level stays just under the fuel of one step, and freezing its table takes the step past that.
func TestACheckpointHoldsAStepThatFreezingTookPastItsFuel(t *testing.T) {
	l := started(t, "TABLE = [[i] for i in range(1000000)]\nBURNT = mix(1, 620000000)\ndef main(args): return len(TABLE)", &reprisev1.JobSpec{})
	for l.end(); l.set.Inspect(job1).Fuel < cell.MaxStepFuel; l.end() {
		l.mark(10 * time.Millisecond)
	}
	l.checkpoint = true
	l.mark(time.Millisecond)
	l.restore()
	l.checkpoint = false
	if _, failure := l.outcome(1 << 40); !strings.Contains(failure.GetError(), "fuel without blocking") {
		t.Errorf("ended with %v", failure)
	}
}
