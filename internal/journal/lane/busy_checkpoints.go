package lane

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

// workCount counts a data lane's inputs since its last checkpoint, or since its leader took over.
type workCount struct {
	checkpointTime model.Time
	before         uint64
}

func (d *dataDuties) inputsSinceCheckpoint() uint64 {
	total := d.ledger.Inputs + d.ledger.Crossings
	if d.work.checkpointTime != d.ledger.CheckpointTime {
		d.work = workCount{d.ledger.CheckpointTime, total}
	}
	return total - d.work.before
}

// checkpointPeriod shortens the usual one if the data lanes have done much work on little state.
func (l *Lane) checkpointPeriod(usual model.Time) model.Time {
	var inputs, bytes uint64
	for lane := range l.reports {
		inputs, bytes = inputs+l.report(lane).GetInputsSinceCheckpoint(), bytes+l.report(lane).GetCellBytes()
	}
	if inputs >= earlyInputs+bytes {
		return min(usual, earlyPeriod)
	}
	return usual
}
