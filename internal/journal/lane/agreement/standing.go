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

// Witnesses returns the runs that can say what was sent in some epochs, of those heard from within so many ticks. One
// that was excused any of them may have been wrong there, and so is named only if no other is left, as after a change of leader.
func (s *Shard) Witnesses(from, through model.Epoch, ticks int) []*Run {
	runs := slices.DeleteFunc(s.Standing(), func(r *Run) bool { return r.age > ticks || r.Compared(s) < through })
	if proven := slices.DeleteFunc(slices.Clone(runs), func(r *Run) bool { return r.excused >= from }); len(proven) > 0 {
		return proven
	}
	return runs
}
