package agreement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

const (
	// A dispute waits tieTicks for a third run, and twice as long after each new start that did not end it.
	tieTicks = 10
	// A run that has been silent for more than heardTicks may be dead.
	heardTicks = 8
)

var tieWaits = backoff.Waits[int64]{First: tieTicks, Most: 64 * tieTicks}

// tie is a dispute that no run is on its way to decide. A flipped bit does not survive
// a new start from an agreed checkpoint, so two workers can find out which of them was wrong.
type tie struct {
	ticks  int64
	starts int
}

// breakTie is called on a steady tick, and has the oldest run of a tie start again.
func (s *Shard) breakTie() {
	if s.Disputed == nil {
		s.tie = tie{}
		return
	}
	heard := slices.DeleteFunc(slices.Clone(s.runs), func(r *Run) bool { return r.age > heardTicks && !r.Again || s.Find(r.Node) != r })
	if len(heard) < 2 || slices.ContainsFunc(heard, func(r *Run) bool { return r.Again || r.Have < s.Disputed.Epoch }) {
		return
	}
	if s.tie.ticks++; s.tie.ticks >= tieWaits.Nth(s.tie.starts) {
		heard[0].Again, s.tie = true, tie{starts: s.tie.starts + 1}
	}
}
