package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Roster decides which lanes each worker serves: as few as still gives every
// lane enough workers, since a worker is fed every marker of each.
type Roster struct {
	workers []*Enlisted
	byNode  map[model.NodeID]*Enlisted
	// lent counts the workers that each lane has beyond its even share.
	lent map[uint32]int
}

// Enlisted is one worker.
type Enlisted struct {
	Node model.NodeID
	// Lanes is replaced, and never changed in place.
	Lanes []uint32
	// Share is what its cells may hold, or 0 if that is unknown.
	Share int64
	// Cores is how many busy cells it can run at once.
	Cores int
	// Crowding are the owners who get too little of its cores.
	Crowding []string
	// Holdings are the bytes of each owner's cells there, if they fill much of the share. "" stands for owners who are not known yet.
	Holdings map[string]int64
	silent   int
	absences map[uint32]absence
}

// Len returns the number of workers.
func (r *Roster) Len() int { return len(r.workers) }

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
	b := balance{serving: make([][]*Enlisted, lanes+1)}
	// vacant counts the seats that do not count. It is bounded, since the fault may be the lane's own.
	vacant := make([]int, lanes+1)
	for _, w := range r.workers {
		isDrained := slices.Contains(drained, uint32(w.Node))
		for _, lane := range w.Lanes {
			if isDrained || lane == 0 || int(lane) > lanes {
				b.leave(w, lane)
			} else if !w.countsIn(lane) && vacant[lane] < mostWorkers {
				vacant[lane]++
			} else {
				b.serving[lane] = append(b.serving[lane], w)
			}
		}
		if !isDrained {
			b.workers = append(b.workers, w)
		}
	}
	quota := func(lane int) int {
		return min(len(b.workers)-vacant[lane], evenShare(lane, lanes, len(b.workers))+r.lent[uint32(lane)])
	}
	for lane := 1; lane <= lanes; lane++ {
		for len(b.serving[lane]) > quota(lane) {
			b.leave(slices.MaxFunc(b.serving[lane], byLanes), uint32(lane))
		}
	}
	for lane := 1; lane <= lanes; lane++ {
		for len(b.serving[lane]) < quota(lane) {
			free := slices.DeleteFunc(slices.Clone(b.workers), func(w *Enlisted) bool { return slices.Contains(w.Lanes, uint32(lane)) })
			b.join(slices.MinFunc(free, byLanes), uint32(lane))
		}
	}
	b.level()
	return b.changed
}

// evenShare returns how many of the workers serve a lane, loans aside.
func evenShare(lane, lanes, workers int) int {
	seats := max(workers, lanes*min(workers, Copies))
	return (seats + lanes - lane) / lanes
}

type balance struct {
	workers []*Enlisted
	serving [][]*Enlisted // by lane
	changed []*Enlisted
}

func byLanes(a, b *Enlisted) int { return len(a.Lanes) - len(b.Lanes) }

// level hands lanes from the busiest worker to the idlest until they differ by one at most.
func (b *balance) level() {
	for len(b.workers) > 0 {
		from, to := slices.MaxFunc(b.workers, byLanes), slices.MinFunc(b.workers, byLanes)
		if byLanes(from, to) < 2 {
			return
		}
		at := slices.IndexFunc(from.Lanes, func(lane uint32) bool { return from.countsIn(lane) && !slices.Contains(to.Lanes, lane) })
		if at < 0 {
			return
		}
		lane := from.Lanes[at]
		b.leave(from, lane)
		b.join(to, lane)
	}
}

func (b *balance) join(w *Enlisted, lane uint32) {
	b.serving[lane] = append(b.serving[lane], w)
	b.set(w, append(slices.Clip(w.Lanes), lane))
}

func (b *balance) leave(w *Enlisted, lane uint32) {
	if int(lane) < len(b.serving) {
		b.serving[lane] = slices.DeleteFunc(b.serving[lane], func(other *Enlisted) bool { return other == w })
	}
	delete(w.absences, lane)
	b.set(w, slices.DeleteFunc(slices.Clone(w.Lanes), func(l uint32) bool { return l == lane }))
}

func (b *balance) set(w *Enlisted, lanes []uint32) {
	if w.Lanes = lanes; !slices.Contains(b.changed, w) {
		b.changed = append(b.changed, w)
	}
}
