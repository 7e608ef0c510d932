package agent

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An outage revokes its devices' windows, whose cells then take no more answers. So it is journaled
// only once all that those devices have returned is saved, and later news of them waits behind it.

// An outage waits no longer than answerSilence for the next of those answers, since their lane may be down.
// That does not count while the grid's news is older than a lease, when the outage could not be journaled either.
const answerSilence = 3 * time.Second

// It is sent at least outageNotice before any other of their windows ends, since the grid revokes and refunds none that has.
const outageNotice = model.Time(2 * heartbeatInterval)

// bulletin is news about some devices, which do not run until the grid has applied it.
type bulletin struct {
	devices []*device
	control *journalpb.Control
	// after are the windows whose answers go first. They had so many offers saved at the uptime movedAt.
	after   []*window
	saved   int
	movedAt time.Duration
}

func (a *Agent) report(devices []*device, news *journalpb.Control) {
	if len(devices) == 0 {
		return
	}
	b := &bulletin{devices: devices, control: news, movedAt: a.env.Uptime()}
	for _, d := range devices {
		d.unsent++
		a.activate(d)
		for _, w := range d.begun {
			if news.GetDevicesDown() != nil && w.nextCommand > 1 && a.owesAnswers(w) {
				b.after = append(b.after, w)
			}
		}
	}
	a.bulletins = append(a.bulletins, b)
	a.sendBulletins()
}

// owesAnswers is for a window that has been cut short.
func (a *Agent) owesAnswers(w *window) bool {
	return w.running != nil && a.polled < w.until || w.holdsItems() || len(w.unsaved) > 0
}

func (a *Agent) waits(b *bulletin) bool {
	saved := 0
	for _, w := range b.after {
		saved += w.saved
	}
	now := a.now()
	stalled := now > a.gridTime+model.Lease
	if saved != b.saved || stalled {
		b.saved, b.movedAt = saved, a.env.Uptime()
	}
	return slices.ContainsFunc(b.after, a.owesAnswers) && a.env.Uptime() < b.movedAt+answerSilence && (stalled || !b.isDue(now))
}

// isDue reports whether a window for which it does not wait is about to end.
func (b *bulletin) isDue(now model.Time) bool {
	ends := func(w *window) bool {
		return w != nil && now < w.End && w.End <= now+outageNotice && !slices.Contains(b.after, w)
	}
	return slices.ContainsFunc(b.devices, func(d *device) bool {
		found := slices.ContainsFunc(d.begun, ends)
		d.upcoming.Scan(func(w *window) bool {
			found = found || ends(w)
			return !found && w.End <= now
		})
		return found
	})
}

func (a *Agent) sendBulletins() {
	var behind []*device
	a.bulletins = slices.DeleteFunc(a.bulletins, func(b *bulletin) bool {
		if a.waits(b) || slices.ContainsFunc(behind, func(d *device) bool { return slices.Contains(b.devices, d) }) {
			behind = append(behind, b.devices...)
			return false
		}
		seq := a.outbox.control(b.control)
		for _, d := range b.devices {
			d.reported, d.unsent = seq, d.unsent-1
		}
		return true
	})
}
