package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// seating is one round of changes to the lanes that workers serve.
type seating struct {
	// workers may take seats.
	workers []*Enlisted
	// serving holds the seats that count in each lane, and zones tallies them.
	serving [][]*Enlisted
	zones   []zones.Tally
	// before has the lanes of each worker that has been moved.
	changed []*Enlisted
	before  map[*Enlisted][]uint32
}

func newSeating(lanes int) *seating {
	s := &seating{serving: make([][]*Enlisted, lanes+1), before: map[*Enlisted][]uint32{}}
	for range s.serving {
		s.zones = append(s.zones, zones.Tally{})
	}
	return s
}

func byLanes(a, b *Enlisted) int { return len(a.Lanes) - len(b.Lanes) }

// needs is 1 if a lane can keep its copies further apart with a worker than without, and otherwise 0. seats is how many it has there.
func (s *seating) needs(lane uint32, w *Enlisted, seats int) int {
	tally := s.zones[lane]
	if others := len(tally) - min(1, tally[""]) - seats; w.Zone != "" && tally[w.Zone] == seats && others < Copies {
		return 1
	}
	return 0
}

// best returns the worker that should join a lane next, or nil.
func (s *seating) best(lane uint32) *Enlisted {
	free := slices.DeleteFunc(slices.Clone(s.workers), func(w *Enlisted) bool { return slices.Contains(w.Lanes, lane) })
	if len(free) == 0 {
		return nil
	}
	return slices.MinFunc(free, s.byWorth(lane, 0))
}

// byWorth puts first the workers that a lane would rather have.
func (s *seating) byWorth(lane uint32, seats int) func(a, b *Enlisted) int {
	return func(a, b *Enlisted) int {
		return cmp.Or(s.needs(lane, b, seats)-s.needs(lane, a, seats), b.runs(lane)-a.runs(lane), byLanes(a, b), s.zones[lane][a.Zone]-s.zones[lane][b.Zone])
	}
}

// runs is 1 if a worker has copies in a lane, and otherwise 0.
func (w *Enlisted) runs(lane uint32) int {
	if slices.Contains(w.Running, lane) {
		return 1
	}
	return 0
}

func (s *seating) trim(lane uint32, quota int) {
	for len(s.serving[lane]) > quota {
		s.leave(slices.MaxFunc(s.serving[lane], s.byWorth(lane, 1)), lane)
	}
}

// fill goes beyond the quota for a zone that the lane lacks.
func (s *seating) fill(lane uint32, quota int) {
	for w := s.best(lane); w != nil && (len(s.serving[lane]) < quota || s.needs(lane, w, 0) > 0); w = s.best(lane) {
		s.join(w, lane)
	}
}

// level hands one lane from a busy worker to an idle one, unless they differ by one at most or the lane would lose a zone. It reports whether it did.
func (s *seating) level() bool {
	idlest := slices.SortedStableFunc(slices.Values(s.workers), byLanes)
	for _, from := range slices.SortedStableFunc(slices.Values(s.workers), func(a, b *Enlisted) int { return byLanes(b, a) }) {
		for _, to := range idlest {
			if byLanes(from, to) < 2 {
				break
			}
			for _, lane := range slices.SortedStableFunc(slices.Values(from.Lanes), func(a, b uint32) int { return from.runs(a) - from.runs(b) }) {
				if from.countsIn(lane) && !slices.Contains(to.Lanes, lane) && s.keepsZones(lane, from, to) {
					s.hand(lane, from, to)
					return true
				}
			}
		}
	}
	return false
}

func (s *seating) keepsZones(lane uint32, from, to *Enlisted) bool {
	return s.needs(lane, from, 1) == 0 || to.Zone == from.Zone || to.Zone != "" && s.zones[lane][to.Zone] == 0
}

// seatTheRest is for the workers of a large zone whose seats have gone to smaller zones. They stay where they were, or join the smallest lane.
func (s *seating) seatTheRest() {
	for _, w := range s.workers {
		if len(w.Lanes) > 0 || len(s.serving) == 1 {
			continue
		}
		to := uint32(1)
		for lane := uint32(2); int(lane) < len(s.serving) && !slices.Contains(s.before[w], to); lane++ {
			if slices.Contains(s.before[w], lane) || len(s.serving[lane]) < len(s.serving[to]) {
				to = lane
			}
		}
		s.join(w, to)
	}
}

// mix has lanes trade workers until each has about the same share of every zone.
// In three zones, each shard has a copy in all, so a lane can do only as much as its workers in the thinnest one.
func (s *seating) mix() {
	all := zones.Tally{}
	for _, w := range s.workers {
		all[w.Zone]++
	}
	names := slices.Sorted(maps.Keys(all))
	for traded := len(names) > 1; traded; {
		traded = false
		for a := range uint32(len(s.serving)) {
			for b := uint32(1); b < a; b++ {
				traded = s.trade(a, b, names) || traded
			}
		}
	}
}

// trade lowers the sum of the squares of all tallies, so mixing ends.
func (s *seating) trade(a, b uint32, names []string) bool {
	bySurplus := func(x, y string) int { return s.zones[a][x] - s.zones[b][x] - (s.zones[a][y] - s.zones[b][y]) }
	ofA, ofB := slices.MaxFunc(names, bySurplus), slices.MinFunc(names, bySurplus)
	if bySurplus(ofA, ofB) <= 2 {
		return false
	}
	find := func(from, to uint32, zone string) int {
		free := func(w *Enlisted) bool { return w.Zone == zone && !slices.Contains(w.Lanes, to) }
		if idle := slices.IndexFunc(s.serving[from], func(w *Enlisted) bool { return free(w) && w.runs(from) == 0 }); idle >= 0 {
			return idle
		}
		return slices.IndexFunc(s.serving[from], free)
	}
	i, j := find(a, b, ofA), find(b, a, ofB)
	if i < 0 || j < 0 {
		return false
	}
	x, y := s.serving[a][i], s.serving[b][j]
	if !s.keepsZones(a, x, y) || !s.keepsZones(b, y, x) {
		return false
	}
	s.hand(a, x, y)
	s.hand(b, y, x)
	return true
}

func (s *seating) hand(lane uint32, from, to *Enlisted) {
	s.leave(from, lane)
	s.join(to, lane)
}

// count takes note of a seat that a worker has.
func (s *seating) count(w *Enlisted, lane uint32) {
	s.serving[lane] = append(s.serving[lane], w)
	s.zones[lane][w.Zone]++
}

func (s *seating) join(w *Enlisted, lane uint32) {
	s.count(w, lane)
	s.set(w, append(slices.Clip(w.Lanes), lane))
}

func (s *seating) leave(w *Enlisted, lane uint32) {
	if int(lane) < len(s.serving) && slices.Contains(s.serving[lane], w) {
		s.serving[lane] = slices.DeleteFunc(s.serving[lane], func(other *Enlisted) bool { return other == w })
		if s.zones[lane][w.Zone]--; s.zones[lane][w.Zone] == 0 {
			delete(s.zones[lane], w.Zone)
		}
	}
	delete(w.absences, lane)
	s.set(w, slices.DeleteFunc(slices.Clone(w.Lanes), func(l uint32) bool { return l == lane }))
}

func (s *seating) set(w *Enlisted, lanes []uint32) {
	if _, moved := s.before[w]; !moved {
		s.changed, s.before[w] = append(s.changed, w), w.Lanes
	}
	w.Lanes = lanes
}

// moved returns the workers that have other lanes than before.
func (s *seating) moved() []*Enlisted {
	return slices.DeleteFunc(s.changed, func(w *Enlisted) bool { return slices.Equal(w.Lanes, s.before[w]) })
}
