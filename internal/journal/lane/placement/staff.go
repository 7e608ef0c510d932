package placement

import "slices"

// Staff gives a lane the idlest workers until it has enough, and returns those. Unlike Balance,
// it takes no lane from anyone, so it does little harm while some workers have yet to enlist.
func (r *Roster) Staff(lane uint32, drained []uint32) []*Enlisted {
	b := newSeating(int(lane))
	for _, w := range r.workers {
		if slices.Contains(w.Lanes, lane) {
			b.count(w, lane)
		} else if !slices.Contains(drained, uint32(w.Node)) {
			b.workers = append(b.workers, w)
		}
	}
	b.fill(lane, Copies)
	return b.moved()
}

// HasIdle reports whether some worker serves no lane, as after its restart.
func (r *Roster) HasIdle() bool {
	return slices.ContainsFunc(r.workers, func(w *Enlisted) bool { return len(w.Lanes) == 0 })
}
