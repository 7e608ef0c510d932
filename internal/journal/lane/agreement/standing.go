package agreement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Standing returns the runs that have not been outvoted.
func (s *Shard) Standing() []*Run {
	return slices.DeleteFunc(slices.Clone(s.runs), func(r *Run) bool { return r.lost })
}

// Compared returns the epoch through which a run has come itself, and has not been found to differ from what is agreed.
func (r *Run) Compared(s *Shard) model.Epoch { return min(r.At, r.checked, s.Agreed) }

func (r *Run) excuse(epoch model.Epoch) {
	if epoch > r.checked {
		r.excused = epoch
	}
	r.skipTo(epoch)
}

// Past returns the runs that have come through an epoch, of those heard from within so many ticks.
// One that was excused the epoch may have been wrong there.
func (s *Shard) Past(through model.Epoch, ticks int) []*Run {
	return slices.DeleteFunc(s.Standing(), func(r *Run) bool { return r.age > ticks || r.Compared(s) < through })
}

// Witnesses returns those of them that have been compared in all of some epochs, and so can say what was sent there.
func (s *Shard) Witnesses(from, through model.Epoch, ticks int) []*Run {
	return slices.DeleteFunc(s.Past(through, ticks), func(r *Run) bool { return r.excused >= from })
}
