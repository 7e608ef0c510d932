package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A worker may reach the control lane, and yet be of no use in a lane that it serves. It keeps that
// seat, since only there can it show that it has recovered, but the seat does not count.

// absentFor is how long a lane must have done without a worker that goes on enlisting.
const absentFor = 1500 * time.Millisecond

// absence is that of a worker from one of its lanes.
type absence struct {
	since time.Duration
	// cause is Unknown until it has lasted.
	cause Standing
}

// Review takes what a worker's lanes say of it as it enlists, and reports whether that changes which seats count.
// Of a worker that is new to this leader, but not to its lanes, their word is taken at once.
func (w *Enlisted) Review(now time.Duration, isNew bool, in func(lane uint32) Standing) (changed bool) {
	maps.DeleteFunc(w.absences, func(lane uint32, _ absence) bool { return !slices.Contains(w.Lanes, lane) })
	for _, lane := range w.Lanes {
		counted := w.countsIn(lane)
		switch standing := in(lane); standing {
		case Unknown:
		case Sound:
			delete(w.absences, lane)
		default:
			a, known := w.absences[lane]
			if !known {
				a.since = now
			}
			if isNew || standing == Slow || now-a.since >= absentFor {
				a.cause = standing
			}
			if w.absences == nil {
				w.absences = map[uint32]absence{}
			}
			w.absences[lane] = a
		}
		changed = changed || counted != w.countsIn(lane)
	}
	return changed
}

// Demote takes a lane's word that a worker is slow, without waiting for it to enlist. It reports whether the seat had counted.
func (r *Roster) Demote(node model.NodeID, lane uint32, now time.Duration) bool {
	w := r.byNode[node]
	return w != nil && w.Review(now, false, func(of uint32) Standing {
		if of == lane {
			return Slow
		}
		return Unknown
	})
}

func (w *Enlisted) countsIn(lane uint32) bool { return w.absences[lane].cause == Unknown }

// Unheard returns the workers that enlist, and that a lane of theirs does not hear.
func (r *Roster) Unheard(lane uint32) []*Enlisted {
	return slices.DeleteFunc(r.serving(lane), func(w *Enlisted) bool { return w.absences[lane].cause != Unheard })
}
