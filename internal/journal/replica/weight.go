package replica

import "time"

// A lane is heavy if its bytes could fill a leader's link. They are counted over weighFor.
const weighFor = 250 * time.Millisecond

// weight follows the bytes that a replica appends, so that a new leader knows its load from the start.
type weight struct {
	// bytes have come since countedFrom, and bytesPerS is the rate of late.
	bytes, bytesPerS int
	countedFrom      time.Duration
	couriers, heavy  threshold
}

// threshold stays passed until the load is a quarter below it. One of 0 is never passed.
type threshold struct {
	bytesPerS int
	passed    bool
}

func (t *threshold) note(bytesPerS int) {
	limit := t.bytesPerS
	if t.passed {
		limit -= limit / 4
	}
	t.passed = limit > 0 && bytesPerS >= limit
}

// add lets the rate rise at once and fall slowly, so that a stall does not pass for a light load.
func (w *weight) add(now time.Duration, bytes int) {
	w.bytes += bytes
	elapsed := now - w.countedFrom
	rate := int(float64(w.bytes) / max(elapsed, weighFor).Seconds())
	if elapsed >= weighFor {
		w.bytesPerS, w.bytes, w.countedFrom = w.bytesPerS*7/(7+int(elapsed/weighFor)), 0, now
	}
	w.bytesPerS = max(w.bytesPerS, rate)
	w.couriers.note(w.bytesPerS)
	w.heavy.note(w.bytesPerS)
}

// UseCouriers has this replica, as leader, send entries through followers while the lane takes that many bytes a second. 0 is never.
func (g *Group) UseCouriers(bytesPerS int) { g.weight.couriers.bytesPerS = bytesPerS }

// SetHeavy says from how many bytes a second the lane is heavy. 0 is never.
func (g *Group) SetHeavy(bytesPerS int) { g.weight.heavy.bytesPerS = bytesPerS }

// SparesLink reports whether the lane can become heavy, which on one machine it cannot.
func (g *Group) SparesLink() bool { return g.weight.heavy.bytesPerS > 0 }

// Heavy reports whether this replica leads a heavy lane.
func (g *Group) Heavy() bool { return g.weight.heavy.passed && g.now < g.lead.busyUntil }

// BytesPerS returns the lane's rate of late.
func (g *Group) BytesPerS() int { return g.weight.bytesPerS }

// Addressees returns to how many followers a leader sends each entry.
func (g *Group) Addressees() int { return len(g.members.GetVoters()) - 1 - len(g.lead.couriers.pairs) }
