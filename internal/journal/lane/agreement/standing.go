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
