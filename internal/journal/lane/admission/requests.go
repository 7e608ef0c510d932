package admission

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// The control lane admits work no faster than the grid does it. What the grid has no time for waits here, where it holds
// up no marker, and where those who wait for an answer can pass. Work is counted in inputs, each about 10 µs of the grid's time.
const (
	// A queue may have steadyWork admitted in any epoch, and up to burstWork while the grid's backlog is below its bound.
	steadyWork, burstWork = 64, 1024
	// Cells book ahead of their need, so their bound is the lower one.
	requestsBacklog, crossingsBacklog = 3072, 2048
	// A crossing counts once more for each workBytes, which hold about two bookings.
	workBytes = 64
	// An offer of fewBytes is from a lane that has no part in the burst, and does not wait for those that have.
	fewBytes = 256
	// A grid that has not executed a seal after lostAfter more has trouble of its own. The other hosts may be well, so its backlog does not count.
	lostAfter = 50
)

// A queue is the offers that share a bound.
type queue int

const (
	// unpaced are all that the grid has little to do for, and all for data lanes.
	unpaced queue = iota
	requests
	crossings
	queues
)

func (d *Desk) queueOf(from actor.Addr, inputs []byte) queue {
	var first model.Input
	if d.log.Lane != model.ControlLane {
		return unpaced
	} else if _, err := first.Read(inputs); err != nil {
		return unpaced
	}
	switch {
	case first.Kind == model.KindCrossing:
		return crossings
	case first.Kind == model.KindControl && from.Node.Role() == model.Journal:
		return requests
	}
	return unpaced
}

// gridWork is what has been admitted for the grid.
type gridWork struct {
	// taken is the present epoch's.
	taken [queues]int
	// sealed is that of earlier epochs which the grid had not executed when this one began, and backlog is its sum.
	sealed  []sealedWork
	backlog int
	// scale is how many times as long as usual an epoch is.
	scale int
}

type sealedWork struct {
	seal model.Epoch
	work int
}

func (w *gridWork) take(q queue, in *model.Input) {
	if w.taken[q]++; q == crossings {
		w.taken[q] += len(in.Body) / workBytes
	}
}

// spent reports whether some inputs of a queue must wait for the next epoch.
func (d *Desk) spent(q queue, inputs []byte) bool {
	w, bound := &d.work, requestsBacklog
	if q == crossings {
		bound = crossingsBacklog
	}
	scale := w.scale
	if q == unpaced || w.taken[q] < steadyWork*scale || q == crossings && len(inputs) <= fewBytes && w.taken[q] < burstWork*scale {
		return false
	}
	return w.taken[q] >= burstWork*scale || w.backlog+w.taken[requests]+w.taken[crossings] >= bound*scale
}

// beginEpoch follows each seal.
func (w *gridWork) beginEpoch(seal, gridAt model.Epoch) {
	if work := w.taken[requests] + w.taken[crossings]; work > 0 {
		// The oldest that are kept still show that the grid is lost.
		w.sealed = append(w.sealed[max(0, len(w.sealed)-2*lostAfter):], sealedWork{seal, work})
	}
	w.sealed = slices.DeleteFunc(w.sealed, func(s sealedWork) bool { return s.seal <= gridAt })
	if w.taken, w.backlog = [queues]int{}, 0; len(w.sealed) > 0 && seal-w.sealed[0].seal > lostAfter {
		return
	}
	for _, s := range w.sealed {
		w.backlog += s.work
	}
}
