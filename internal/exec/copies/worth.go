package copies

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A checkpoint is kept for good if it takes no more than the replay that it spares is worth: the bytes
// of the shard's inputs, and bytesPerCoreSecond of its computing. Any is worth leastWorth.
const (
	bytesPerCoreSecond = 256 << 10
	leastWorth         = 256 << 10
)

// worth measures what replaying a shard costs. It decides only which checkpoints are kept, and so need not be the same in all copies.
type worth struct {
	millicores int
	// earned is the cost, in bytes, of the time from since to now.
	earned     float64
	since, now model.Time
	// ofCut and period are for the latest checkpoint that was asked for.
	ofCut  int64
	period time.Duration
	// owed has checkpoints that have yet to reach the lane, in order. Each is worth more than the later ones.
	owed []checkpoint
}

// pass takes a seal, and the epoch of the latest checkpoint that has reached the lane.
func (w *worth) pass(lane model.LaneID, seal model.Seal, reached model.Epoch) {
	if w.since == 0 {
		w.since, w.now = seal.Time-1, seal.Time
	}
	w.earned += float64(w.millicores) / 1000 * time.Duration(seal.Time-w.now).Seconds() * bytesPerCoreSecond
	if w.now = seal.Time; !seal.Checkpoint {
		return
	}
	switch {
	case seal.Lasting || lane == model.ControlLane: // Any replay of the archive may need the grid.
		w.ofCut = math.MaxInt64
	default:
		// A checkpoint stands for the longest span, of the powers of two, that it is the first in. So a shard
		// that keeps few keeps a subset of those of one that keeps many, and they can be replayed together.
		elapsed, span := float64(w.now-w.since), float64(uint64(1)<<bits.Len64(uint64(w.since^w.now))>>1)
		w.ofCut = leastWorth + int64(min(w.earned*max(1, span/elapsed), 1<<60))
	}
	// An earlier one may be skipped, and this one then takes its place.
	w.owed = slices.DeleteFunc(w.owed, func(c checkpoint) bool { return c.epoch <= reached || c.worth <= w.ofCut })
	w.owed = append(w.owed, checkpoint{epoch: seal.Epoch, worth: w.ofCut})
	w.ofCut = w.owed[0].worth
	w.earned, w.since, w.period = 0, w.now, time.Duration(w.now-w.since)
}
