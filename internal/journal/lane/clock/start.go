package clock

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A cluster that starts cannot tell wrong clocks from a stop, and a jump cannot be undone. So before its first seal it asks the grid what a jump would cost.

// calendarWait is how long a start waits for the grid. Without an answer it takes the time to be booked.
const calendarWait = 10 * time.Second

// AskFirstWindow goes from the control lane's leader to its own grid host. Unlike a query, it is answered without waiting for a seal.
type AskFirstWindow struct{}

// FirstWindow is the answer: the earliest start of any window that is held in that epoch, or the end of time.
type FirstWindow struct {
	Epoch model.Epoch
	Start model.Time
}

// calendar is what a start knows of the windows.
type calendar struct {
	FirstWindow
	// since is the uptime at which it began to ask, and askAt that of its next question.
	since, askAt time.Duration
}

// consultCalendar leaves the clocks unknown to a cluster that starts after more than a brief stop, until it knows whether that passes over a window.
func (p *Pilot) consultCalendar(seal model.Seal, wall wallTime, uptime time.Duration) wallTime {
	k, now := &p.calendar, wall.nearest(wall.least)
	if p.helm.known || !wall.known || seal.Time == 0 || time.Duration(now-seal.Time) <= briefStop {
		return wall
	}
	// After a recovery, devices may have run the windows of the stretch that was lost. Going on from the last seal would open those again.
	// So it would after a release without leases, whose agents ran on while the journal was down.
	if p.log.Ledger.Reshaped || !rules.Of(seal).LeasesWindows() {
		return wall
	}
	if k.Epoch == seal.Epoch {
		wall.booked = k.Start < now
		return wall
	}
	if k.since = cmp.Or(k.since, uptime); uptime >= k.askAt {
		k.askAt = uptime + logbook.TickEvery
		p.env.Send(p.log.Local(actor.PortGrid), AskFirstWindow{})
	}
	wall.known, wall.booked = uptime-k.since >= calendarWait, true
	return wall
}

// Hear takes the grid host's answer.
func (p *Pilot) Hear(first FirstWindow) { p.calendar.FirstWindow = first }
