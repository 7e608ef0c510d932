package control

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// The debugger, and a worker that takes over, run a cell from its last checkpoint. So one comes early once the
// lanes have taken earlyInputs, which run in a fraction of a second, and one more for each byte that it would save.
// That keeps its cost a small share of the work, and leaves a grid with much state at its usual period.
const (
	earlyInputs = 200_000
	earlyPeriod = model.Time(time.Second)
)

// checkpointPeriod shortens the usual one if the data lanes have done much work on little state.
func (s *Standby) checkpointPeriod(usual model.Time) model.Time {
	var inputs, bytes uint64
	for lane := range s.reports {
		inputs, bytes = inputs+s.report(lane).GetInputsSinceCheckpoint(), bytes+s.report(lane).GetCellBytes()
	}
	if inputs >= earlyInputs+bytes {
		return min(usual, earlyPeriod)
	}
	return usual
}
