package admission

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// A cell's clock is that of its last marker, and an idle cluster has few. A timer that was set by so old a clock would end early.
// So the input that ends a lane's idleness waits for the marker that it brings on.

const (
	staleAfter = 2 * logbook.DefaultEpoch
	// markerPatience bounds that wait, since a lane goes on without the control lane.
	markerPatience = 100 * time.Millisecond
)

// clock is what a desk knows of its cells' clock, in uptime.
type clock struct{ setAt, awaitedFrom, awaitedUntil time.Duration }

func (c *clock) awaited() bool { return c.awaitedUntil != 0 }

func (c *clock) givesUp(now time.Duration) bool {
	over := c.awaited() && now >= c.awaitedUntil
	if over {
		c.awaitedUntil = 0
	}
	return over
}

// EndMarkers follows the markers that came together, of which only the last tells the time.
func (d *Desk) EndMarkers() {
	if d.clock.awaited() && d.clock.setAt >= d.clock.awaitedFrom {
		d.clock.awaitedUntil = 0
		d.retryEarly()
	}
}

// AwaitsEpoch reports whether some offer waits for a marker.
func (d *Desk) AwaitsEpoch() bool { return d.early.first() != nil }

// awaitMarker comes before an offer is admitted. Nothing waits for a marker that is long overdue.
func (d *Desk) awaitMarker(inputs []byte) {
	now := d.env.Uptime()
	if age := now - d.clock.setAt; age < staleAfter || age > 2*logbook.IdleEpoch || d.log.Lane == model.ControlLane || d.writer.Busy() {
		return
	}
	for in := range model.Inputs(inputs) {
		if in.Kind == model.KindClient || in.Kind == model.KindResults {
			d.writer.KeepBusy()
			d.clock.awaitedFrom, d.clock.awaitedUntil = now, now+markerPatience
			return
		}
	}
}
