package agent

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An outage revokes its devices' windows, whose cells then take no more answers. So it is journaled
// only once all that those devices have returned is saved, and later news of them waits behind it.

// An outage waits no longer than answerSilence for the next of those answers, since their lane may be down.
const answerSilence = 3 * time.Second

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
	if saved != b.saved {
		b.saved, b.movedAt = saved, a.env.Uptime()
	}
	return slices.ContainsFunc(b.after, a.owesAnswers) && a.env.Uptime() < b.movedAt+answerSilence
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
