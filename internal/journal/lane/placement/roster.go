package placement

import (
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Roster decides which lanes each worker serves: as few as still gives every
// lane enough workers and zones, since a worker is fed every marker of each.
type Roster struct {
	workers []*Enlisted
	byNode  map[model.NodeID]*Enlisted
	// lent counts the workers that each lane has beyond its even share.
	lent map[uint32]int
}

// Enlisted is one worker.
type Enlisted struct {
	Node model.NodeID
	Zone string
	// Lanes is replaced, and never changed in place.
	Lanes []uint32
	// Running are the lanes in which it has copies. Each would have to start again elsewhere if it lost that seat.
	Running []uint32
	// Share is what its cells may hold, or 0 if that is unknown.
	Share int64
	// Cores is how many busy cells it can run at once.
	Cores int
	// Its Machine has so many cores, of which it has lately used so much.
	Machine                      Machine
	MachineCores, UsedMillicores int
	// Crowding are the owners who get too little of its cores.
	Crowding []string
	// Holdings are the bytes of each owner's cells there, if they fill much of the share. "" stands for owners who are not known yet.
	Holdings map[string]int64
	silent   int
	absences map[uint32]absence
}

// Len returns the number of workers.
func (r *Roster) Len() int { return len(r.workers) }

// All yields the workers.
func (r *Roster) All() iter.Seq[*Enlisted] { return slices.Values(r.workers) }

// Enlist notes that a worker is alive, and reports whether it is new. A new one keeps its lanes for now.
func (r *Roster) Enlist(node model.NodeID, lanes []uint32) (w *Enlisted, isNew bool) {
	if w = r.byNode[node]; w != nil {
		w.silent = 0
		return w, false
	}
	if r.byNode == nil {
		r.byNode = map[model.NodeID]*Enlisted{}
	}
	w = &Enlisted{Node: node, Lanes: lanes}
	r.workers, r.byNode[node] = append(r.workers, w), w
	return w, true
}

// Age drops workers that have been silent for limit calls, and reports whether there were any.
func (r *Roster) Age(limit int) bool {
	before := len(r.workers)
	r.workers = slices.DeleteFunc(r.workers, func(w *Enlisted) bool {
		if w.silent++; w.silent > limit {
			delete(r.byNode, w.Node)
		}
		return w.silent > limit
	})
	return len(r.workers) < before
}

// Balance spreads the workers over that many data lanes with few changes, and returns those that changed.
func (r *Roster) Balance(lanes int, drained []uint32) (changed []*Enlisted) {
	b := newSeating(lanes)
	// vacant counts the seats that do not count. It is bounded, since the fault may be the lane's own.
	vacant := make([]int, lanes+1)
	for _, w := range r.workers {
		isDrained := slices.Contains(drained, uint32(w.Node))
		for _, lane := range w.Lanes {
			if isDrained || lane == 0 || int(lane) > lanes {
				b.leave(w, lane)
			} else if !w.countsIn(lane) && vacant[lane] < MostWorkers {
				vacant[lane]++
			} else {
				b.count(w, lane)
			}
		}
		if !isDrained {
			b.workers = append(b.workers, w)
		}
	}
	b.workers = withoutSpares(b.workers, lanes*MostWorkers)
	quota := func(lane uint32) int {
		return min(len(b.workers)-vacant[lane], evenShare(int(lane), lanes, len(b.workers))+r.lent[lane])
	}
	// Mixing may free a seat that a lane kept for its zone. Without a second round, that would move at the next failure.
	for range 2 {
		for _, step := range []func(uint32, int){b.trim, b.fill, b.trim} {
			for lane := uint32(1); int(lane) <= lanes; lane++ {
				step(lane, quota(lane))
			}
		}
		for uneven := true; uneven; {
			uneven = b.level()
		}
		b.seatTheRest()
		b.mix()
	}
	return b.moved()
}

// withoutSpares leaves out the workers that serve no lane while their zone has enough that do. Each
// seat costs a lane hellos, and a question at each election, whether or not it has a copy for that worker.
func withoutSpares(workers []*Enlisted, enough int) []*Enlisted {
	seated := map[string]int{}
	for _, w := range workers {
		if slices.ContainsFunc(w.Lanes, w.countsIn) {
			seated[w.Zone]++
		}
	}
	return slices.DeleteFunc(workers, func(w *Enlisted) bool {
		if len(w.Lanes) > 0 {
			return false
		}
		seated[w.Zone]++
		return seated[w.Zone] > enough
	})
}

// evenShare returns how many of the workers serve a lane, loans aside.
func evenShare(lane, lanes, workers int) int {
	seats := max(workers, lanes*min(workers, Copies))
	return (seats + lanes - lane) / lanes
}
