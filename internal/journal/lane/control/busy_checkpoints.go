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
	// Every host of the grid saves about bytesPerCell for a cell, whose own size is unknown until it has been saved once.
	bytesPerCell = 512
)

// A shard that waits for a copy to catch up cannot lose another. So one also comes early once it would spare
// that copy a second of a core for each bytesPerSparedSecond, which is about what it costs.
const (
	bytesPerSparedSecond = 16 << 20
	shorthandedPeriod    = model.Time(2 * time.Second)
)

// checkpointPeriod shortens the usual one if the data lanes have done much work on little state.
func (s *Standby) checkpointPeriod(usual model.Time) model.Time {
	var inputs, bytes, cells uint64
	var shorthandedCores float64
	for lane := range s.reports {
		report := s.report(lane)
		inputs, bytes = inputs+report.GetInputsSinceCheckpoint(), bytes+report.GetCellBytes()
		cells += uint64(report.GetCells())
		shorthandedCores += float64(report.GetShorthandedMillicores()) / 1000
	}
	if inputs >= earlyInputs+bytes+cells*bytesPerCell {
		return min(usual, earlyPeriod)
	}
	const fixedBytes = 4 << 20 // stand for the grid, and for the files of all shards
	if paysAfter := float64(bytes+fixedBytes) / bytesPerSparedSecond / shorthandedCores * float64(time.Second); paysAfter < float64(usual) {
		return min(usual, max(model.Time(paysAfter), shorthandedPeriod))
	}
	return usual
}
